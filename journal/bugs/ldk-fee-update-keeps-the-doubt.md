# After a recovery amid a fee update, an adopted channel worked on but was not closed for an HTLC that fell due

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_needless_recovery_closes_nothing_for_a_queued_refund` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** The node was killed before the answer to its `update_fee`, and recovered on a sound cluster. The channel resumed, but stayed in doubt. Its commitment was not signed when an incoming HTLC expired. A regression of 410f815.

**Cause.** The guard guessed from the HTLCs' states whether LDK awaited a revocation. A fee update shows in none, so the honest peer counted as ahead.

**Fix.** LDK decides, as in [the opposite mistake](ldk-queued-claim-hides-a-peer-ahead.md).

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
