# With under two fee coins each, closes in their last chance can miss it after a rise of 12%

- State: open
- Harm: money
- Found by: a tester of the fee wallet
- Test: `closes_in_their_last_chance_outlast_a_small_rise` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** After an outage, at 280 sat/vB, 13 to 36 of 70 HTLCs expired with 9,000,000 sat left. With 0.5.0 no close missed its block.

**Cause.** The fix of [another bug](first-split-misses-late-closes.md) drops the premium while coins are few, whatever they are worth.

**Not yet tried.** Drop it only if the wallet cannot pay every premium, and never go under the reservation.
