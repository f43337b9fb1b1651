# A miner that makes a cheat's own block very dear sets the fee of its penalties

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `one_dear_block_makes_no_cheat_cost_a_hundredth_of_the_channel` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** In siege 310024573 at 4e86476, the cheat's block asked 1,000 sat/vB and the later ones 20. Its penalties paid 1.1% of the channel.

**Cause.** A penalty bids twice what the last block asked, and a fee is never lowered. The miner gives up a whole block's fees for that.

**Tried.** Nothing tells such a block from a real jump until the next one comes. A penalty that waited for it would spend one of its three blocks on every real jump that the estimates lag, and a second jump would then make it late. So the rate is followed, within the penalty's budget.

**Fix.** Until their last block, a cheat's penalties pay at most 0.8% of the channel on one block's word.

**Cost.** A real jump past that, which the estimates miss, takes one of the three blocks.
