# A new writer refused forwards for 20 to 36 s at 400,000 channels

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_new_writer_waits_for_no_walk_over_the_idle_channels` in `crates/claims/tests/chain/forwards/starts.rs`

**How it showed.** After a restart of the gateway, forwards were refused as `ChainUnknown`, although every replica knew the chain.

**Cause.** A new writer waits for a measure of the fee wallet's need that began after it took over. A measure walked all channels, 25,000 a second. The writer also forgot what it had admitted after 30 s, which was less than such a measure's age.

**Fix.** The need is a running sum. A round counts only the channels that have changed, in at most 50 steps. The writer takes no measure that is older than its bookings.
