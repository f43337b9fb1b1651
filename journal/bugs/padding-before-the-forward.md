# Small HTLCs that we have forwarded onto a channel in a calm can price out a larger forward that then comes in on it

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `a_forward_is_declined_if_what_we_offered_on_its_channel_prices_it_out_in_a_spike` in `crates/claims/tests/chain/forwards/padding.rs`

**How it showed.** At 2 sat/vB, 479 forwards of 354 sat were held on a channel. Then 500,000 sat came in on it and were paid onward, and at 50 sat/vB the commitment did not confirm.

**Cause.** An [onward commitment](own-forwards-pad-commitment.md) is judged at 50 sat/vB or more, but an incoming one only at the going rate.

**Fix.** An incoming commitment with more than 50 small HTLCs is judged in the same way (`writer/src/forwards/padding.rs`).

**Cost.** Such a forward is no longer admitted once fees fall.
