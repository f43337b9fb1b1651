# A lone damaged put held up every rejoin, if the put before it was damaged too

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_lone_damaged_put_holds_up_no_rejoin_if_the_one_before_it_is_damaged_too` in `crates/consensus/tests/protocol/unreadable_values.rs`

**How it showed.** In random runs with heavy damage to values, a replica stayed doubted with all five up.

**Cause.** A peer whose older put was damaged gave no answer, so the lone put's holder never learned that it could forget it.

**Fix.** The answer names the peer's stamp, and an older one counts as lacking the put.
