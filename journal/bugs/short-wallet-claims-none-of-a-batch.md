# A fee wallet that could pay for 40 of 50 HTLCs claimed none of them

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `a_wallet_that_can_pay_for_most_of_a_batch_claims_most_of_it` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** Blocks asked 50 sat/vB, and a silent payer owed 50 HTLCs of 100,000 sat. All went out in one transaction with the wallet's last 373,747 sat, under the going rate. The peer took them all. Release 0.3.0 does the same.

**Cause.** Batches were made with no regard to the wallet.

**Fix.** If the whole wallet cannot pay for a batch at a rate that both the estimate and the last block ask, as many go first as four fifths of it pay for (`claims/src/resolver/batches/short_wallet.rs`).

**Cost.** The cut spends the wallet at once. If fees then fall, [the rest is lost](cut-batch-spends-the-wallet-early.md) where waiting would have won all. Nothing is kept for [a larger HTLC that expires later](small-htlcs-spend-a-large-ones-fee.md), which may be lost for that. At first the cut also [dropped the largest HTLCs](cut-batch-drops-the-largest.md).

**Limit.** A batch that has been sent is never cut, since no part could pay to replace it. Nor is one cut while no block tells its rate. Those HTLCs are still [lost to a short wallet](fees-outgrow-wallet.md).

**Since 0.5.0.** [The ledger](../fee-wallet-ledger.md) has taken the place of this fix, and passes the same test.
