# During an upgrade, a majority with replicas of 0.5.0 did not serve an added node's first writer

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `no_epoch_leaps_to_the_date_beside_a_replica_of_the_last_release` in `crates/consensus/tests/protocol/returns.rs`

**How it showed.** Three upgraded replicas had rebooted, and two of them were down. No release had this bug.

**Cause.** The writer's epoch [leapt to the date](../dated-lives.md). An old replica allows that only once a peer has named such a promise, and it asks about no node that it has yet to hear of.

**Fix.** No epoch leaps while a replica of 0.5.0 has answered.
