# For a while before any release, three low estimates cost a mass close a block that it needed

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_backlog_that_needs_every_block_is_in_time_although_three_estimates_fall_wrongly` in `crates/claims/tests/chain/own_blocks.rs`

**How it showed.** Three estimates fell to a fifth while blocks still asked 120 sat/vB, and 40 of 4,600 closes were late.

**Cause.** The first fix that let bids [follow a fall in the estimates](own-blocks-hide-a-fall-in-fees.md) exempted only a claim's own last block.

**Fix.** So is each block of a backlog that has none to spare (`claims/src/plan/price.rs`).

**Cost.** Under a true fall, 10,000 closes cost 8.85 BTC where they had cost 8.53.
