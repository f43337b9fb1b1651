# After a recovery, paying a settled invoice again closed a healthy channel of an LDK router

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `paying_an_old_invoice_after_a_recovery_closes_nothing` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The guard took the forward for a repeat, and closed the outgoing channel. No release had this.

**Cause.** [The fix for refunds after a recovery](ldk-recover-refunds-paid.md) also counted the HTLCs of the peers' older commitments, which hold each idle channel's last payment.

**Fix.** Only HTLCs that are still in a commitment of ours count.
