# The HTLCs of closed channels that were never funded count against the fee wallet for good, and can stop all forwards

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for forwards
- Test: `closed_channels_that_were_never_funded_stop_no_forward` in `crates/claims/tests/chain/forwards/closing.rs`

**How it showed.** A peer's zero-conf channels took forwards until the wallet declined more, and were never funded. The node closed them, and honest forwards were still declined long after those HTLCs had expired. It came with the fix of `closed-channels-htlcs-count-for-nothing`.

**Cause.** A frozen channel counts until its commitment confirms, which an unfunded one never does.

**Fix.** A frozen channel counts only while it has its funding output, or [an HTLC that is live](late-fundings-outgrow-wallet.md) (`claims/src/resolver/forecast.rs`).
