# A revoked output that is only just worth its fee waits behind closes of ours that were out before the cheat

- State: open
- Harm: late penalty
- Found by: an independent reader of the manual
- Test: `such_a_penalty_goes_ahead_of_closes_that_were_out_before_the_cheat` in `crates/claims/tests/chain/backlogs.rs`

**How it showed.** In a test at 120 sat/vB, 230 revoked HTLCs of 14,000 sat lost their block to our closes, and so did ones of 13,000. Both were taken at once with no closes, and ones of 15,000 passed the closes. Three blocks of closes make such a penalty late.

**Cause.** The closes bid a little over the going rate, and that rate would cost these outputs more than they may pay.

**Tried.** [A penalty's last reserve goes into passing the closes](small-htlcs-behind-closes.md), and a few such outputs go with our balance. Beyond that, the penalty would pay about all that it brings, or closes that are already in the mempool would have to be taken back, which cannot be done.

**Bound.** An output waits only if passing the closes would cost more than it holds, and the first block with room takes it.

**Left to try.** Paying the difference from a balance or the fee wallet. In this scene it would turn a gain of about 1,600 sat for each output into a loss, and let the cheater void the balance's penalty.

**Mended in part.** While such a penalty can be in time, the unsent closes that have two blocks to spare and no HTLC at risk bid only 2% over the going rate. `a_penalty_that_is_only_just_worth_its_fee_goes_ahead_of_our_closes` now passes them with 14,000 and 13,500 sat.
Those closes lose a block to any rise meanwhile, and are signed again for their premium. What is left are closes that are out already, and those with no block to spare.

**A second reader** agrees that closes which are out cannot be taken back, and that the wait loses no money, since the cheater can take these outputs only after its delay. It does not show that no fix can work.
Paying the difference costs about 2,100 sat for each output. Or closes could always leave a small part of each block to bids at the going rate, which takes that much from a mass close's spare block. Neither was tried.
