# After an outage that leaves two blocks, a wallet at its limit can have the sum for its admitted HTLCs but too few coins

- State: open
- Harm: money
- Found by: the drawn sieges at the insured rate
- Test: `two_blocks_are_enough_for_a_wallet_whose_sum_is_in_few_coins` in `crates/claims/tests/chain/insured.rs`

**How it showed.** Seven closes took a coin each in the first block, and six of those left crumbs. Five claims were due in the second, and had two coins and the crumbs. Two channels' HTLCs expired beside 404,884 sat of change. In another siege twelve small coins went on four closes, while two of 386,025 sat stayed whole.

**Cause.** In a calm the wallet is split until it has a coin for each claim. It keeps none for the closes, and counts a small coin as one although a close takes several. Admission counts only the sum.

**Tried.** Keeping a coin for each close too wins the second siege and not the first.

**Left to try.** Cutting each large coin into pieces that pay for a channel's close and its claims. Or giving a close's child two change outputs in its last chance, which needs no split beforehand.
