# Processes of 0.5.0 could not read a record with a held close

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `a_replica_of_0_5_0_rejoins_and_is_sent_no_held_close` in `crates/consensus/tests/protocol/held_closes.rs`

**How it showed.** After a blackout during a rolling upgrade, a gateway of 0.5.0 could not read such a channel, and a replica of 0.5.0 did not rejoin. No release had this bug.

**Cause.** The fact was new, and the wire version was not.

**Fix.** A pong ends with a flag that 0.5.0 lacks. The fact is left out of every copy for a replica without it, and for any client. On disk it belongs to format 6.

**Cost.** A replica of 0.5.0 holds no close, so the fix needs all five upgraded. The test stands in for such a replica by cutting its pongs short.
