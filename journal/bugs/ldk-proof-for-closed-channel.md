# A peer's proof that the cluster is behind was dropped if LDK had closed that channel

- State: fixed
- Harm: revoked state
- Found by: a developer of the LDK connector
- Test: `a_proof_for_a_channel_that_ldk_has_closed_stops_both` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** The cluster and the node's store in it were restored from old disks, LDK closed a channel, and the node restarted. The peer's greeting proved the loss, and the cluster went on taking its revoked commitment for current.

**Cause.** The handler looked for the channel only among those that LDK has open.

**Fix.** It also shows the cluster a proof for any channel that the cluster had at the start.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
