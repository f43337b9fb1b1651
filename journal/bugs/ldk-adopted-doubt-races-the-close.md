# In a recovery, a paid payment over an adopted channel can be failed with no doubt

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the fixes
- Test: `a_recovery_needs_no_proof` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** On one core, the node's loop ran between the peer's proof and the close in LDK. The node later gave `PaymentFailed` for 2,000,000 sat that were paid. No release had this.

**Cause.** A payment that waits on an open adopted channel is not in doubt, and the guard lists the doubts only once.

**Fix.** A channel of either kind counts as closed from when it is given up. A loss that is proven while the doubts are being listed gets a list of its own.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
