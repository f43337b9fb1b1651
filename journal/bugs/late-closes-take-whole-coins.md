# Closes that start late and outnumber the fee coins lose their HTLCs, though the wallet could pay for all

- State: fixed
- Harm: money
- Found by: a review
- Test: `closes_that_start_late_and_outnumber_the_coins_win_every_htlc` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** Eight channels were each owed 1,000,000 sat, and a catch-up left 8 blocks until the expiry. The wallet had one coin of 700,000 sat, and fees stayed at 20 sat/vB. It paid 132,000 sat and won no HTLC.
With two coins and 4 blocks it won none either.

**Cause.** A claim that is nearly due takes a whole coin, so as not to wait for a split. Each coin then served one transaction a block, and the closes, which were due first, went ahead of the claims on those that had confirmed.

**Fix.** Such a claim takes a whole coin only if that leaves enough to split for the others that are as pressed, or if the split is stuck. Both wallets now win all eight with 3 blocks left.
With 2 blocks left no split is in time. One coin is still split, and all eight claims race their payers for the first block after the expiry. Unsplit, it would be sure of one, and leave the other seven open for 2 to 14 blocks.
