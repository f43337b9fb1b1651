# The padding of a pending forward's incoming channel is forgotten, so the wallet admits three times what it can defend

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `the_padding_of_a_pending_forwards_incoming_channel_goes_on_counting` in `crates/claims/tests/chain/forwards/padding.rs`

**How it showed.** At a steady 100 sat/vB, 32 forwards of 1,000,000 sat were admitted from channels with 49 tiny HTLCs each, and held by the payee. Once they were paid, a wallet of 4,000,000 sat claimed none.

**Cause.** The writer booked the padding only until the replicas' next measure, and that priced an incoming channel as a bare close until it had a preimage.

**Fix.** The measure counts the whole weight of each channel that an offered HTLC may have come in on (`claims/src/resolver/cover.rs`).

**Cost.** It does not know which channel that was. So while we offer HTLCs, a peer's crowd raises the need by its weight, which is a tenth of what the recommended reserve holds for it.
