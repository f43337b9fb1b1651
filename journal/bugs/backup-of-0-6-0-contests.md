# An old backup from 0.6.0 could pass for a newer disk, and stop a sound cluster

- State: fixed
- Harm: stops
- Found by: a tester of contests and doubts, before their release
- Test: `nor_does_a_backup_from_0_6_0_whose_log_is_longer_than_its_stores` in `crates/consensus/tests/protocol/resumptions.rs`

**How it showed.** A cluster is upgraded and goes through a blackout. One replica is then restored from an earlier backup, and all five stop.

**Cause.** The checkpoints of 0.6.0 keep no count of votes, so a store counted those in its log. A backup from just before a checkpoint had more than the store after it.

**Fix.** A store counts only from the first count that it has written out, which it does before its first vote.
