# A cheater that fills half of each block with its own commitments hides a rise in fees, and its penalty is late

- State: open
- Harm: late penalty
- Found by: an independent tester of the fixes for forwards
- Test: `a_cheaters_bulky_commitments_hide_no_rise_from_a_penalty` in `crates/claims/tests/chain/climbs.rs`

**How it showed.** Fees rose from 2 to 10 sat/vB and the estimates lagged. Each block had 26 of the peer's commitments with 483 HTLCs, for which it paid. The penalty confirmed in block 6. With `max_accepted_htlcs` at 50 it takes about 200 channels for each block.

**Cause.** A block that is half ours is not read for its rate, and any spend of a true funding counts as ours.

**Tried.** Nothing yet. [The peer's other bulk](peers-bulk-counts-as-ours.md) is told apart by its scripts, and both sides' commitments have the same one. It needs the txid of the commitment that we froze.
