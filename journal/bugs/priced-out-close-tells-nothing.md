# A forward to a silent peer on a drained channel is never reported, so the incoming channel must close

- State: open
- Harm: stops
- Found by: a tester of the clients
- Test: `faults/tests/open/test_priced_out_close_tells_nothing.py`

**How it showed.** A forward of 10,000 sat was admitted. When the incoming HTLC expired, 36 blocks after the outgoing one, the node had heard only `Frozen`, with no alarm. The rules forbid a refund on that. It takes plain use: 20,000 sat of ours onward, a silent peer, a steady 50 sat/vB.

**Cause.** The close is not worth its fee, and `HtlcUnclaimed` needs a confirmed one (crates/claims/src/tracker/refunds.rs). Core Lightning closes the payer's channel for the same reason.

**Left to try.** Count `HtlcUnclaimed` from the expiry on any frozen channel, whether or not its close has confirmed.
