# With a short fee wallet, small HTLCs take the coins that a large one needs later, and the large one is lost

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `small_htlcs_that_outgrow_the_wallet_leave_it_enough_for_a_later_large_one` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** Blocks asked 50 sat/vB, and the wallet had two coins. A silent payer owed 49 HTLCs of 20,000 sat, whose batch took both. An HTLC of 5,000,000 sat that expired 30 blocks later never got the 42,000 sat that it needed. The alarm for fee coins showed. Release 0.3.0 does the same.

**Cause.** Coins are dealt by deadline among the claims that are pending. Nothing is held back for an HTLC that has no claim yet.

**Tried.** [Cutting the batch to the wallet](short-wallet-claims-none-of-a-batch.md) wins most of the small ones, but spends the wallet on them. Ranking the batch last would come too late, since replacing it costs all that it offers.

**What the cut made worse.** An independent tester of claims on chain had a payer owe 50 HTLCs of 30,000 sat, and take back what was left at their expiry. Without the cut, their batch never confirms, the peer's timeouts free the coins, and the large HTLC is won. With it, 361,000 sat go on 41 small ones, and the 5,000,000 are lost.

**Fix.** [The ledger](../fee-wallet-ledger.md) reserves for every HTLC of ours by value over cost, whether or not it has a claim yet. The small ones get what the large one leaves.
