# A cheater's pin, which costs it nothing, makes its penalties pay up to 0.8% of the channel more

- State: limit
- Harm: money
- Found by: the simulator's sieges, once a loosened check was restored
- Test: `a_pin_that_is_outbid_in_time_costs_under_eight_thousandths_of_the_channel` in `crates/claims/tests/chain/pins.rs`

**How it showed.** A pin offered 700,000 sat for a revoked HTLC of 9,000,000, and the penalty paid that to be in time. Had it waited, it would have taken the HTLC or the pin's output at the going rate. After 144 blocks a pin can take 1% of its HTLCs.

**Cause.** [A penalty outbids a pin](cheaters-pin-delays-penalty.md) to confirm within 3 blocks. A replacement has to pay more than what it replaces, which is then never paid.

**Tried.** No rule has both. Leaving pins alone, as 0.3.0 did for 144 blocks, breaks the promise of 3 blocks. So the promise gets a bounded part of the channel, and the sieges fail on a penalty that pays more.

**Bound.** That is less than the cheater's usual reserve of 1%, which the penalty takes.
