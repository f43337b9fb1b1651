# Beside a high fee of the peer's, dust that is long settled can leave no room for incoming HTLCs that the peer trims, which closes the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for the fee limit
- Test: `an_incoming_htlc_that_the_peer_trims_is_saved_after_dust_that_is_long_settled` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** The peer paid 600,000 sat in fees, and 180,000 sat of our dust had been settled. Then 100,000 sat came in that only its commitment trims, and the step was refused under a limit of 240,500.
An incoming HTLC that both commitments list is saved, as `an_incoming_htlc_is_saved_after_dust_that_is_long_settled` shows. Of 27,000 random histories with a limit of 30,000 sat, two closed in this way.

**Cause.** Settled dust that both sides trim [counts until the whole fee falls](settled-dust-adds-up.md), and a node cannot take back an incoming HTLC.

**Tried.** Our own dust is declined from three quarters of the limit, which keeps a quarter for such HTLCs. Crediting the settled dust would let a funder lower its fee to wipe out our part, since the commitments are the same. Only a step that declares our part of its fee could tell them apart.

**Fix.** The node [declares its part of the fee](../fee-share.md), and nothing is inferred.
