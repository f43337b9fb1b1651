# A cheater that fills half of each block with its own commitments hides a rise in fees, and its penalty is late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of the fixes for forwards
- Test: `a_cheaters_bulky_commitments_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs/bulk.rs`, and `our_commitments_that_a_cheater_has_filled_and_paid_for_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs/bulk.rs`

**How it showed.** Fees rose from 2 to 10 sat/vB and the estimates lagged. Each block had 26 of the peer's commitments with 483 HTLCs, for which it paid. The penalty confirmed in block 6. With `max_accepted_htlcs` at 50 it takes about 200 channels for each block.

**Cause.** A block that is half ours is not read for its rate, and any spend of a true funding counts as ours.

**Fix.** A commitment with over ten HTLCs is ours only if a transaction of ours in the same block spends it (`claims/src/tracker/blocks.rs`). Whose commitment it is does not count, since a peer can have the node publish ours by sending an error. [Smaller ones](mass-of-closes-hides-a-rise.md) still count as ours.

**Cost.** A block that is full of our own such commitments, with no children, is read like a stranger's. Claims that it leaves out can then follow the rate that those were signed at.
