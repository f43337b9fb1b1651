# With one fee coin, a close that a spike priced out can cost a small HTLC after fees fall

- State: open
- Harm: money
- Found by: a tester of the fixes
- Test: `a_small_htlc_gets_the_only_coin_after_a_fall` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After a fall from 300 to 20 sat/vB, 50,000 sat expired beside a coin of 700,000 sat. Without the spike it is won.

**Cause.** It is the rest of [a regression](lone-coin-locked-after-a-fall.md). Taking the coin from a stuck close adds up to 23,050 sat to a fee.

**Left to try.** Splitting the coin before the priced-out close bids. A lower bound alone would make such closes miss more cheap blocks.
