# On a channel that we fund, a payer's dust counts as ours if it comes with the failing of an HTLC, which closes the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for the fee limit
- Test: `a_payers_dust_that_comes_beside_a_failed_htlc_is_not_the_funders` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** We paid 42,150 sat under a limit of 66,666. One commitment of the peer's removed a failed HTLC of 35,000 sat and added 30,000 sat of dust, and was refused. It came with the fix of `settle-hides-fee`, and was in no release.

**Cause.** Dust counted as the peer's only if its balance fell, and the refund cancelled that fall.

**Fix.** A received HTLC that leaves with no preimage saved counts as refunded, as far as the other side's commitment bears that out (`policy/src/ledger/sheet.rs`).

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
