# A pool neither replaces nor drains a host whose disk hangs, until it is switched off

- State: open
- Harm: stops
- Found by: a tester of pools
- Test: `a_replica_whose_disk_has_long_hung_gives_up_its_slot` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** With one host's file system frozen, its successor was never accepted.

**Cause.** Peers vote only if the replica is silent or draining. A hung one still answers, and its agent cannot write the file that drains it.

**Left to try.** Let a replica that has long been hung give way, after changing the model. Its repair [no longer blocks the cell's others](standby-that-cannot-start.md).
