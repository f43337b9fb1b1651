# A cluster that knew it was behind saved updates, and later published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the core protocol, and one of the operator's tools
- Test: `a_cluster_that_is_behind_saves_no_update` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Five stores started on backups, and `status` said BEHIND. The node's next step was saved as a second update 3. The operator brought the newer stores back by the runbook, or gave `accept-loss`, and a close then had revoked commitment 1 mined.

**Cause.** Records and proofs are compared by their counts, which order only one history. An update on top of an old state reached the proof's count, and outranked or tied with the state on the newer stores.

**Fix.** During a setback no replica gives a share for a new update, and none does for a channel whose record is below its proof, also after `accept-loss`. The answer is *behind* and no refusal, since a refusal would let the writer offer a rival to a tail that a minority holds. The writer's first read of a channel is refused as `ClusterBehind`, so new steps fail at once.

**Cost.** While the cluster is behind, no payment moves and no HTLC resolves off chain, on any channel. A peer that keeps back a lost secret until three machines have rebooted after `accept-loss` can stop updates again, until the operator accepts that too.
