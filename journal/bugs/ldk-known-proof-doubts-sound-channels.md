# An LDK recovery on a sound cluster could doubt the payments of sound channels

- State: fixed
- Harm: wrong answer
- Found by: the developer of [the fix that caused it](ldk-second-adopted-proof-is-lost.md), in a run of the tests
- Test: `every_payment_that_was_pending_may_have_been_paid` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** A payment that had failed on a sound channel was in doubt, if the greeting of a lost channel came before its own.

**Cause.** Any proof in a recovery put every channel in doubt, even if the cluster had that state and had been compared with them all.

**Fix.** A proof that the cluster knows, of a channel that the start has given up, changes nothing.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
