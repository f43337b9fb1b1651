# An LDK recovery can refund a forward that the next peer then claims, if the backup lacks only the payer's revocation

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_half_committed_forward_is_not_refunded` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** The stores were backed up before the payer's last `revoke_and_ack` arrived. After a recovery and the next peer's proof, the node refunded 2,000,000 sat, which that peer claimed on chain.

**Cause.** Only committed HTLCs counted as waiting to be forwarded. The payer's revocation moves no commitment of ours, so its greeting was in step, and it sent the revocation again.

**Fix.** An HTLC that awaits that revocation counts too, on guarded and adopted channels.
