# An adopted channel's proof is lost if the replicas cannot save it before the LDK node stops, and a later start can publish the revoked commitment

- State: fixed
- Harm: revoked state
- Found by: the developer of [the fix that keeps the proof](ldk-adopted-proof-is-not-kept.md)
- Test: `a_node_is_told_to_stop_only_once_the_proof_is_saved` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** On restored stores the peer proved the loss while the replicas were paused. The node raised an `Alarm` and stopped. The peer stayed away, and the recovered node signed the commitment.

**Cause.** The proof is kept only in the cluster, and the node waits 2 s for that. By reading, replicas that are behind for a guarded channel refuse it too.

**Fix.** A recovery [puts every adopted channel in doubt](ldk-second-adopted-proof-is-lost.md), so it needs no kept proof. For a plain start, the node stops signing at once but is told `Behind` only when the proof is saved, or when the replicas are behind and so hold another (`a_node_is_told_to_stop_only_once_the_proof_is_saved`).

**Left.** A node that is killed before the save, and then started plainly against its `Alarm`, is like one that was never greeted. Only holding every adopted close after every blackout would cover that, and it would lose the HTLCs of any peer that is away.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
