# After an outage that leaves two blocks, a wallet at its limit can have the sum for its admitted HTLCs but too few coins

- State: fixed
- Harm: money
- Found by: the drawn sieges at the insured rate
- Test: `two_blocks_are_enough_for_a_wallet_whose_sum_is_in_few_coins` and `an_outage_right_after_admission_finds_the_wallet_split_already` in `crates/claims/tests/chain/insured.rs`

**How it showed.** Seven closes took a coin each in the first block, and six of those left crumbs. Five claims were due in the second, and had two coins and the crumbs. Two channels' HTLCs expired beside 404,884 sat of change. In another siege twelve small coins went on four closes, while two of 386,025 sat stayed whole.

**Cause.** In a calm the wallet cut its largest coin until it had one for each claim. It kept none for the closes, left the other large coins whole, and counted a small coin as one. And it began only once HTLCs were pending, so an outage right after them found it whole.

**Fix.** The wallet keeps a coin for each close and claim, and two for each idle channel, up to 100. Each has the size of the average such transaction, and a smaller one counts for its part. One split pools all large coins. [The journal](../insured-rate.md#coins-ahead-of-admission) has the figures.

**Cost.** A wallet of under 100 coins pays 31 vB once for each new coin, and 68 for each that is cut. A close that is ordered while that split waits may wait a block for its coin.
