# After slow rounds, the others left a dead proposer's freeze alone for four rounds

- State: fixed
- Harm: stops
- Found by: the simulator
- Test: `slow_rounds_do_not_make_the_others_wait_long_for_a_proposer_that_is_away` in `crates/consensus/tests/protocol/freezing.rs`

**How it showed.** After a round of 2 s, a sealed channel whose proposer had died stayed unfrozen for 8 s.

**Cause.** The others left a freeze alone for four of the slowest recent rounds, and did not know whose it was.

**Fix.** A ballot names its proposer in its random half, and one that has been silent for a round is not waited for. A ballot of 0.3.0 names anyone, which can cost only time.
