# A lone put that is damaged holds up every rejoin, if the put before it is damaged too

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_lone_damaged_put_holds_up_no_rejoin_if_the_one_before_it_is_damaged_too` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** In 5 of 272 random runs with heavy damage to values, a replica stayed doubted with all five up. That damage is not a covered fault.

**Cause.** A rejoin waits for a lone damaged put to be forgotten, and its holder forgets it once all four peers have shown that they lack it. A peer whose older put was damaged answered only that, which did not count.

**Fix.** That answer names the peer's stamp, so an older one counts as lacking the put.
