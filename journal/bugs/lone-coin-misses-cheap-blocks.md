# With one fee coin, a priced-out close offered nothing, missed a cheap block, and its HTLC was lost

- State: fixed
- Harm: money
- Found by: a tester of the fixes to the fee wallet
- Test: `testing/faults/tests/test_lone_coin.py`, and `priced_out_closes_catch_a_cheap_block_with_a_small_wallets_last_coins` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** The HTLC of 90,000 sat expired, and 28,314 sat went on a split that nothing used, 2 of 2. 0.5.0 wins it for about 71,000 sat, and so does this build with the same sum in three coins. It takes plain use: a wallet of one coin, two channels, 150 sat/vB and one cheap block.

**Cause.** The code in crates/claims/src/plan/holdings.rs (f6e5d90d): a `Hopeless` claim may hold half of the wallet, which the only coin exceeds, and gets no split. So no child waits in the mempool. The cheap block then gives it a reservation, but the cap of half (broadcaster/plan.rs) makes it wait for a split at the full rate, after which it is priced out again.

**Fix.** A transaction that any close could replace keeps no coin from another channel. So a claim with HTLCs may hold over half of the wallet while it pays no more than a close does at the going rate. One that is priced out takes such a coin only if no other claim lacks one.

**Cost.** On that coin it catches only the blocks that such a fee would get into. Claims that then fall due lose a block, since the first has to take the coin back before it can be split.
