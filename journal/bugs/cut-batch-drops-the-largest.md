# A batch that was cut to the fee wallet claimed its smallest HTLCs, and lost the largest

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_batch_that_is_cut_to_the_wallet_keeps_its_largest_htlc` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins, and blocks asked 50 sat/vB. A silent payer owed 49 HTLCs of 270,000 sat and one of 5,000,000. The wallet paid for 41 small ones, and the peer took the rest.

**Cause.** [The cut](short-wallet-claims-none-of-a-batch.md) kept the first outputs of the commitment, which orders them by rising value.

**Fix.** It keeps the dearest (`claims/src/resolver/batches/short_wallet.rs`). Among batches with one deadline, that with the dearest HTLC is dealt coins first (`claims/src/broadcaster/plan.rs`), or the rest would take them.

**Limit.** The tester's scene still [loses nine small HTLCs](cut-batch-spends-the-wallet-early.md). Dearer HTLCs now go first [even if they have time and others are due](cut-batch-takes-far-htlcs-first.md).

**Since 0.5.0.** [The ledger](../fee-wallet-ledger.md) has taken the place of this fix, and passes the same test.
