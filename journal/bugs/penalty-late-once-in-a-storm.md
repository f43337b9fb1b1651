# In one storm with a mass close and a reorg, a cheat was punished in 4 blocks

- State: fixed
- Harm: late penalty
- Found by: a review
- Test: `a_penalty_that_a_reorg_put_back_insures_its_third_block` and `a_penalty_at_once_outbids_dear_closes_that_a_reorg_put_back` in `crates/claims/tests/chain/reorgs.rs`

**How it showed.** The replay's judge found it among 407 cheats, in the audit's trace of seed 13005. The record was not kept, and five more runs with 2,026 cheats had no late penalty.

**Cause.** Two were reproduced in tests, and a replay later showed [a third](slow-to-bid-after-a-reorg.md). A reorg's empty blocks took a penalty past its deadline, so its third block got neither insurance nor the part of its budget that is held back. And closes that a reorg put back were taken to pay today's rate until the mempool had been read, so a penalty bid under them.

**Fix.** [Empty blocks do not count](../own-blocks.md#empty-blocks) towards a penalty's last block, and the fees of mined claims are kept for 12 blocks.
