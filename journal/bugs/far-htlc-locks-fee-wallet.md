# A peer's HTLC that never expired kept its channel, and 0.25 BTC of the fee wallet, for good

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `a_received_htlc_that_never_expires_keeps_no_reserve` in `crates/claims/tests/chain/books.rs`

**How it showed.** 2,300 blocks after the sweep, a channel with a received HTLC of 400 sat was still frozen.

**Cause.** Pruning waited for an expiry that the peer chose.

**Fix.** The wait for a received HTLC's preimage ends 2,016 blocks after the close, since nodes forward none that lasts longer. The ledger counts it for as long.

**Cost.** A preimage that comes over 2,116 blocks after the close claims nothing.
