# If no node said what blocks took and the estimates were stale, a full fee wallet could still lose HTLCs at the insured rate

- State: fixed
- Harm: money
- Found by: a test
- Test: `even_if_it_divides_a_batch_or_meets_the_last_two_blocks` in `crates/claims/tests/chain/insured.rs`

**How it showed.** In [the blind sieges](blind-climbs-lose-insured-htlcs.md), 2 of 128 fresh seeds lost HTLCs. In both, admission had filled the wallet, and fees rose from 2 sat/vB to exactly the insured rate.

**Cause.** Only the climb knew of the insured rate. All else that spends the wallet went by the estimate.

- Seed 2096: after three missed blocks the batches were divided, as if pinned. Each HTLC then paid for 274 vB, where admission counted 166.
- Seed 2009: an outage left two blocks, and the last bids added a margin of up to a half.
- Seed 32053, which lost only once those two were mended: timeouts with 33 blocks left held coins in bids that no block took. A batch in its last block found too few.

**Fix.** Each blind bid for HTLCs has one `Ceiling` (`crates/claims/src/plan/unseen.rs`), which its climb, its announcements and its margin all stay under. It replaces the stop for wallets with under four times their insurance.

- The ceiling is 3% over the insured rate, times the wallet's multiple of three times the insurance. The three allows for dividing every batch. A wallet with less keeps its batches whole.
- A market within the insured rate takes any bid at the ceiling, so all fees together stay within the wallet. That bounds the sum, and not how it lies in coins.
- For the coins, such a wallet bids the insured rate for all of its HTLCs while one has three blocks or fewer left. So their change is back after each block, as when blocks tell their rate.
- Once a block leaves out more than the insured rate, that claim's ceiling doubles with each block.

| design | result |
| --- | --- |
| a surplus that leaves out the insurance, and no early division | 1 loss in 1,086, seed 32053 |
| the ceiling alone | loses seed 32053, and none of 420 fresh ones |
| also the rule for coins, with no ceiling after a miss of the insured rate | at 230 sat/vB two closes paid up to 1,000 sat/vB, and left no coins for their HTLCs of 40,000,000 sat |
| also a ceiling that doubles | no loss in 400 fresh sieges with stale estimates, 200 with none, 200 blinded after admission and 90 with a roomy wallet |

Reading the rate from a block's coinbase was not tried. It gives only the mean, which can be far above what a block asked.

**The price,** only while blocks tell nothing. A short wallet may pay the insured rate in a calm market, for all HTLCs while one is near its end. It divides a pinned batch later, when a half may be unable to replace the whole. Far above the insured rate, a climb takes more blocks.
