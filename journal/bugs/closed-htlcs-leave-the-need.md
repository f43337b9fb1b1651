# The HTLCs of our confirmed close left the need, so a withdrawal took their coins and nothing warned of a short wallet

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `the_htlcs_of_a_confirmed_close_stay_in_the_need_until_they_are_claims_or_gone` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** Ten channels with 480 received HTLCs each were closed, and `fee-wallet withdraw` left 27,500,000 sat where 127,500,000 had been recommended. The preimages then came, and 2,404 HTLCs were unclaimed at their expiry. With offered HTLCs and a rise in fees, the first alarm came only at the expiry. Release 0.3.0 has both.

**Cause.** The forecast left a confirmed close to the plan of claims, which has none for an offered HTLC before its expiry, or for a received one without its preimage. [An earlier fix](closed-channels-htlcs-count-for-nothing.md) had mended that for admission alone.

**Fix.** The forecast counts those HTLCs until they expire, are spent or become claims (`claims/src/resolver/forecast.rs`).

**Cost.** The reserve for a received HTLC that is never paid can be withdrawn only after its expiry.
