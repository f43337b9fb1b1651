# A channel that Core Lightning funds with under 30 slots lets a cheater burn more than at 0.5.0

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_rate_follows_a_spike_as_far_as_the_fee_limit_allows` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** With ten slots the fee limit was 123,525 sat, where 0.5.0 gave 80,525. It was never released.

**Cause.** [The fix of the cap](cln-capped-fee-under-the-floor.md) gave each funded channel the limit of 30 slots, as room for a higher rate.

**Fix.** A channel has the limit of the node's settings, whoever funds it.

**Cost.** With ten slots the rate follows up to 68 sat/vB and not 105, and no channel is funded over 84. `setup` does not make up for that by a higher cap on dust, since that setting also binds the unguarded channels.
