# A restart can raise a false alarm of a missed deadline

- State: open
- Harm: minor
- Found by: a tester
- Test: `a_restart_raises_no_alarm_for_a_small_claim_that_waits_for_lower_fees` in `crates/claims/tests/chain/alarms.rs`

**How it shows.** At 100 sat/vB, punish a cheat that leaves one revoked output of 5,000 sat, which is not worth its fee and raises no alarm. Restart the replicas in turn, beside Bitcoin nodes that take 40 ms for an estimate. Half of the restarts or more send the node "1 claims have missed their deadline". With instant estimates, one in ten does.

**Cause.** By reading: the alarm leaves out negligible claims, but a claim counts as negligible only once a plan has given it a bid (`crates/claims/src/broadcaster`). After a start, a report can come before the first plan.

**Next.** Raise no alarm for a claim until a plan has priced it.
