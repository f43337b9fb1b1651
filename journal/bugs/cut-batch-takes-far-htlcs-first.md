# A batch that is cut to a short fee wallet claims dearer HTLCs that have time, and loses those that are due

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_batch_that_is_cut_to_the_wallet_keeps_the_htlcs_that_are_due` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins, and blocks asked 50 sat/vB. A silent payer owed 25 HTLCs of 270,000 sat, and 25 of 280,000 that expired 176 blocks later. All the far ones were claimed, and the peer took nine near ones, 2,430,000 sat, before a top-up came. With far ones of 265,000 sat, all 50 were won.

**Cause.** HTLC-successes share a batch whatever their expiry, and `cut_to_wallet` sorts them by value alone. [The fix that keeps the dearest](cut-batch-drops-the-largest.md) brought this scene in. The order before it also ignored deadlines, and won here only because the near HTLCs were the smaller.

**Fix.** [The ledger](../fee-wallet-ledger.md) weighs an HTLC's value by 144 / (144 + blocks until its expiry), and the batch is cut by what it has reserved.
