# Replicas that started amid other work found a cheat late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of clients' records under load
- Test: `test_replicas_that_start_look_for_cheats_before_routine_work` in `testing/faults/tests/test_chain_penalties.py`, and `replicas_that_start_find_a_recent_cheat_before_any_routine_look_up` in `crates/claims/tests/chain/nodes.rs`, and `a_mass_close_leaves_the_nodes_to_a_cheat_until_it_is_answered` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** All five restarted during 10,000 closes, with a block every 3 s. Of 300 cheats, 92 took 4 or 5 blocks, and the last penalty left after 12.8 s.

**Cause.** A start read no old block. It found a cheat only when its look-up of every funding got there, at low priority. The cheat's further calls then shared the node with those look-ups and with the closes.

**Fix.** A replica that starts, or skips blocks, reads the last three in a task of its own. Any close in them that may be a cheat is looked up first, at full priority. Long queues of other look-ups and claims pause until its penalty has had its first attempt (`claims/src/priority.rs`). In the same run, no penalty took over 2 blocks.

**Cost.** A mass close waits for those first attempts.
