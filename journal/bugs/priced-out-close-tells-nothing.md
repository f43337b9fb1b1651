# A forward to a silent peer on a drained channel is never reported, so the incoming channel must close

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `an_htlc_is_told_as_unclaimed_although_its_close_is_not_worth_its_fee` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** A forward of 10,000 sat was admitted. When the incoming HTLC expired, 36 blocks after the outgoing one, the node had heard only `Frozen`, with no alarm. The rules forbid a refund on that. It takes plain use: 20,000 sat of ours onward, a silent peer, a steady 50 sat/vB.

**Cause.** The close is not worth its fee, and `HtlcUnclaimed` needs a confirmed one (crates/claims/src/tracker/refunds.rs). Core Lightning closes the payer's channel for the same reason.

**Fix.** `HtlcUnclaimed` comes 11 blocks after the expiry on any frozen channel. Until a close is final, its amount is the most that an unrevoked commitment has.

**Cost.** After a slow close, `HtlcUnclaimed` comes where a few more blocks would have brought `HtlcFailed`.
