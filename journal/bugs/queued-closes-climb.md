# Closes that were only queued for relay were bid up and announced again

- State: fixed
- Harm: money
- Found by: a review
- Test: `closes_that_are_queued_for_relay_have_not_been_passed_over` in `crates/claims/tests/chain/relay.rs`

**How it showed.** Bitcoin Core relays 14 to 35 transactions a second, and the simulated nodes had no limit. With one of 14, 600 closes need 86 s to reach the miner, and some had not confirmed after 100.

**Cause.** A block with room seemed to have passed them over, and their replacements joined the same queue.

**Fix.** A block says nothing of a claim while those that pay as much or more could still be ahead of it, at 14 a second. A block that asked more is still followed.
