# A stale forward was signed if an equal part of its payment was on the channel already

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `an_answered_offer_does_not_cover_its_stale_twin` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** After a long blackout, the signatures for a second part of 900,000 sat left 80 blocks after its expiry.

**Cause.** [The rule](waiting-forward-outlives-its-refund.md) asked only whether our commitment had such an HTLC, so one covered any number.

**Fix.** Twins are counted, on an open channel and on a frozen one.
