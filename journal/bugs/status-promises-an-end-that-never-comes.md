# After a blackout with a read-only disk, `status` said that the wait would end by itself

- State: fixed
- Harm: minor
- Found by: a tester of 0.7.0
- Test: `the_advice_fits_the_reason_for_waiting` in `crates/quorumwatch/src/commands/status/tests.rs`

**How it showed.** It named all five replicas as awaited, and nothing ever served.

**Cause.** A hung disk was blamed only while three replicas were trusted.

**Fix.** While the rejoin needs all five, a replica whose disk hangs is the one awaited.
