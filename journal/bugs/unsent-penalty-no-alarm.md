# A penalty that could never be sent missed its deadline with no alarm

- State: fixed
- Harm: minor
- Found by: a tester of the chain logic
- Test: `where_every_node_fails_a_cheat_is_punished_in_time_or_else_raises_an_alarm` in `crates/claims/tests/chain/failing_calls.rs`, and `a_penalty_whose_broadcasts_all_hang_raises_an_alarm_at_its_deadline` there

**How it showed.** Broadcasts hung at every node. Six blocks after a cheat, `status` exited with 0.

**Cause.** Only a claim that had been offered or blocked counted as late, and only a listed refusal had an alarm.

**Fix.** Any claim that was owed and worth its fee when its deadline's block came is late (`claims/src/broadcaster/alarms.rs`). Any failure to send that lasts 5 s is named.

**Cost.** Closes that are late behind our own backlog now raise the alarm too.
