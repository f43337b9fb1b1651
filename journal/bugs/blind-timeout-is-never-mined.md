# With no fee data, a forward's timeout can be lost beside a coin that would pay for it

- State: open
- Harm: money
- Found by: a test, in 1 of 907 fresh blind sieges with ordered closes
- Test: `a_blind_timeout_is_mined_while_a_coin_can_pay_for_it` in `crates/claims/tests/chain/insured.rs`

**How it shows.** In seed 9120082 no node has estimates or `getblockstats`, forty closes are ordered, and blocks ask exactly the insured 500 sat/vB. The commitment with a forward of 574,504 sat confirms in block 222, and its two other HTLCs are claimed in block 231. That leaves a coin of 615,329 sat. The forward's timeout needs about 140,000, and is in no block up to its last, 265.

**Cause.** Traced in part. The timeout has 215,450 sat reserved, and takes a coin of 25,491 for its first low bids. Blocks leave those out, so from block 234 it passes for pinned. A peer could pin it, so it may hold no more than its reservation and the surplus, and the large coin is too large.
It waits for a split for thirty blocks, and none confirms. Why is not known. The blocks are the same with and without [the fix for a similar loss](unguided-closes-undercut-a-forward.md).

**Tried.** Nothing.

**Next.** Trace the split's bid and means. A claim that seems pinned counts as stuck, so `Planner::awaited` leaves it out of the split's urgency. Perhaps a blind claim should seem pinned only once it has paid the insured rate.

**Until it is mended,** let every replica's Bitcoin node answer `getblockstats`.
