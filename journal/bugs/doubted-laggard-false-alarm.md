# A replica that cannot rejoin says that money is at risk, for HTLCs that ended long ago

- State: fixed
- Harm: minor
- Found by: an independent tester of the core
- Test: `a_replica_that_cannot_rejoin_raises_no_alarm_for_an_htlc_that_the_others_saw_end` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** A full replica rebooted and stayed doubted, while four served. It raised "cannot freeze 27 channels ... 221 blocks overdue".

**Cause.** Its old records were due, and it could make no trusted look to correct them.

**Fix.** While its looks fail and three peers are trusted, it leaves that alarm to them.
