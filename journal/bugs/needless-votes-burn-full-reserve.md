# Closes of channels that have grown use up a full replica's reserve, though three others could vote

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `closes_take_no_reserve_from_full_replicas_that_are_not_needed` in `crates/consensus/tests/protocol/reserve.rs`

**How it showed.** A zone filled, and 500 channels then came to hold 966 HTLCs each. Closing them took both reserves within 8 s. A third replica stopped, and another channel's HTLC of 3,000,000 sat was lost.

**Cause.** The reserve is sized for the states that a replica held when it filled, and each vote logged the current one.

**Fix.** While three others can vote, a full replica takes no order, and no part in a freeze of a state that it lacks. It may still [be needed](grown-states-outgrow-reserve.md).
