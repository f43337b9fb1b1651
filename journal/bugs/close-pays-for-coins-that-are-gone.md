# In a mass close with too few coins, a close pays up to 7.5 times its fee

- State: fixed
- Harm: money
- Found by: a study of fees under load
- Test: `equal_closes_that_outnumber_the_coins_do_not_take_them_from_each_other` in `crates/claims/tests/chain/sixth_block.rs`

**How it showed.** Eight of 10,000 closes paid 68,910 to 215,743 sat in place of 28,758. In the test, one paid 474,918.

**Cause.** Each plan deals the coins in order of rank, so a close that froze late took the coin of an equal that was already out, and paid for replacing it. The plan's list of such holders also went stale. A taker added the last fee of each that it tried, even if that one's coin had already gone to another replica's claim.
We first guessed at a refused replacement, or at a child's own rate. The fees were exact sums of other children's.

**Fix.** A claim that holds no coin gives none up. One that is about to confirm keeps its coin from its own node's claims that can wait as long.
