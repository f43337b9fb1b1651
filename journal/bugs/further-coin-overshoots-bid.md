# A raise took a further fee coin, whose input carried the fee past the bid

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_raise_takes_no_coin_whose_input_would_carry_it_past_its_bid` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** A commitment's child paid 2,051,703 sat, where its bid and its budget were under 2,020,000.

**Cause.** A replacement pays the old rate for each further input, however little the raise lacked.

**Fix.** Such a raise is made with the coins at hand, if they can replace the old transaction. So is one that a node refuses with a further coin, which dilutes our child's rate where the peer's child pays for the parent.
