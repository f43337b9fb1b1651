# An old backup that was moved in made a sound cluster give up the HTLCs of an LDK node's new channels

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_backups_proof_leaves_a_guarded_htlc_defended` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** An adopted peer proved the backup old. An HTLC of 1,000,000 sat on a guarded channel then expired although its preimage was saved. Release 0.5.0 claims it.

**Cause.** A regression. The node raised its [doubt](../ldk-images.md#doubts) after any such proof, also where no rollback could have happened.

**Fix.** A move notes the replicas' lives, if the node has no channel in the cluster yet. Any rollback ends three of those. While three are left, neither a proof nor a recovery raises a doubt. The rule is in `testing/model/src/doubts.rs`.

**Cost.** One round trip before a doubt. [After a blackout](doubt-leaves-an-htlc-undefended.md) it is raised as before.
