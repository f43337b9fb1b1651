# One priced-out close held the wallet's large coin, and nearly all other HTLCs were lost

- State: fixed
- Harm: money
- Found by: a tester of the chain logic
- Test: `a_close_that_is_priced_out_holds_no_large_coin` in `crates/claims/tests/chain/large_coins.rs`, and the three after it

**How it showed.** Fees rose from 20 to 50 sat/vB while a close with 400 small HTLCs was out. 964 of 1,000 other HTLCs expired, with 3 BTC in the wallet.

**Cause.** The first claim took the largest coin. Once priced out it offered its whole budget, which no smaller claim could replace. The reserve's split kept choosing that coin, and barred every other split.

**Fix.** [The rule](../holding-caps.md) caps what each claim may hold, also one by preimage, and also while nothing is reserved. The reserve's split prefers a coin that no claim holds, and bars nothing while it is blocked.

**Cost.** A claim that finds only large coins waits a block for a split.
