# A question about forwards went on waiting with no majority, so an LDK node noticed an outage up to 4 s late

- State: fixed
- Harm: minor
- Found by: a developer, in the search for a scene's rare failure
- Test: `a_question_that_waits_for_the_chain_ends_with_the_majority` in `crates/claims/tests/chain/forwards_in_outages.rs`

**How it showed.** By reading, after [a scene had lost a close](ldk-unsaved-step-forces-cooperative-close.md).

**Cause.** The guard learns of an outage from the refusal of this question. One that was already waiting for a replica to be current was not refused, and ended 4 s later as `ChainUnknown`.

**Fix.** A waiting question is refused as `NoMajority` once a new one would be.
