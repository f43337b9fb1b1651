# After a recovery amid a fee update, an adopted channel worked on but was not closed for an HTLC that fell due

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `an_unanswered_fee_update_keeps_no_doubt` in `crates/ldk/tests/node/adopted_greetings.rs`

**How it showed.** The node was killed before the answer to its `update_fee`, and recovered on a sound cluster. The channel resumed, but stayed in doubt. Its commitment was not signed when an incoming HTLC expired. A regression of 410f815.

**Cause.** The guard guessed from the HTLCs' states whether LDK awaited a revocation. A fee update shows in none, so the honest peer counted as ahead.

**Fix.** LDK decides, as in [the opposite mistake](ldk-queued-claim-hides-a-peer-ahead.md).
