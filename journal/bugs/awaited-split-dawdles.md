# A top-up's split was not hurried although claims waited for it

- State: fixed
- Harm: money
- Found by: a tester of the chain logic
- Test: `a_split_that_claims_wait_for_aims_at_the_next_block` in `crates/claims/tests/chain/large_coins.rs`

**How it showed.** With estimates 30% low and 2,000 sat of old change, 12 of 12 HTLCs expired beside a top-up of 39,000,000 sat.

**Cause.** A split counted as awaited only if the wallet had no other coin, and even then bid the estimate for six blocks. One close then took its coin, and the wait began again.

**Fix.** It is awaited whenever the plan has no coin for a claim, and then aims at the next block. One that was merely too cheap keeps its coin, and catches up. See [the rule](../holding-caps.md).

**Cost.** All of its pieces pay the next block's rate, even if one claim waits.
