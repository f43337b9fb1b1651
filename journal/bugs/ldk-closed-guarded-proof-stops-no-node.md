# A peer's proof for a guarded channel that LDK has closed does not stop the node, which then fails a paid payment

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the fixes
- Test: `a_proof_for_a_channel_that_ldk_has_closed_stops_both` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** On restored stores LDK closed the channel, and the node restarted before the peer greeted it. It was never told `Behind`, and gave `PaymentFailed` for 2,000,000 sat that were paid.

**Cause.** The handler shows such a proof to the cluster, and acts on it only in a recovery.

**Fix.** The handler stops the node, as it does for an open channel, unless a recovery has given the channel up.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
