# A put that was damaged on its only two holders kept a replica from rejoining

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_put_that_is_damaged_on_two_stays_unknown_if_a_lost_store_may_have_been_the_third` in `crates/consensus/tests/protocol/unreadable_values.rs`

**How it showed.** Only in a test. A put reaches two replicas, is damaged on both, and a third replica then rejoins.

**Cause.** Neither holder could forget the put while the other had it, and the rejoin waited for its bytes.

**Fix.** If the other three are trusted, both holders forget it. If one of those is lost, it may have been the third holder, so it takes the stamp.

**Cost.** In that second case the value is unknown, and its node's reads fail, until it is put again. The bytes of the put before stay where they are.
