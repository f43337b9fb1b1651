# A cheater's pin that offers over a third of an HTLC, or 0.8% of the channel, holds up the penalty on that HTLC

- State: limit
- Harm: late penalty
- Found by: the simulator's sieges
- Test: `a_pin_delays_a_penalty_only_by_offering_a_third_of_its_htlc_or_eight_thousandths_of_the_channel` in `crates/claims/tests/chain/mempool.rs`

**How it showed.** A transaction of 95 kvB held a revoked HTLC of 9,000,000 sat. It offered 2,000,000 sat, which was too little to confirm, and the penalty waited. The cheater's balance and the other HTLCs are taken in time, and no money is lost: we take the pin's output if it is mined.

**Cause.** A replacement has to pay more in all than what it replaces.

**Tried.** [Cheaper pins](cheaters-pin-delays-penalty.md) are outbid. No limit ends the bug, since a pin of 100 kvB just under the going rate can offer more than the HTLC holds. A higher limit only lets the cheater burn more of our money, because a pin that is replaced costs it nothing.

**Bound.** A pin within both shares is outbid in time, and the HTLC is taken in the block after a dearer one ends.
