# After `recover`, an LDK router could refund a forward that it had paid since its backup

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `a_forward_that_was_paid_since_the_backup_is_collected` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** The backup held a pending forward of 2,000,000 sat, and the payer was offline while the payee was paid. After `recover` and a restart, LDK failed the HTLC back and the guard signed that.

**Cause.** Only the HTLCs still in the closed channel's commitments were contested, and only until that channel was pruned.

**Fix.** The guard also contests every incoming HTLC whose preimage the cluster holds at the start. It keeps those preimages in the record of the channel that it gave up, and keeps that record past the prune until the HTLCs have gone. A refund closes the incoming channel, and the cluster claims there.

**Cost.** Until then, a second payment with such a hash closes the channel on which LDK fails it back or forwards it.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
