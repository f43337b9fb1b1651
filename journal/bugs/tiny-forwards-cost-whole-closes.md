# Tiny forwards were admitted for almost nothing, and their closes emptied the fee wallet

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `tiny_forwards_count_for_a_whole_close_each` in `crates/claims/tests/chain/forwards/costs.rs`

**How it showed.** On two coins at 50 sat/vB, 500 sat were forwarded onto each of 24 channels, and then 2,000,000 sat. The 24 peers held theirs, their closes took the whole wallet, and the large HTLC was lost. Release 0.3.0 does the same.

**Cause.** A close was priced at the highest rate at which its largest HTLC is worth claiming. But any HTLC forces the close, and half our balance may pay for it.

**Fix.** The close counts in full, within half our balance (`claims/src/resolver/cover.rs`), and so it does until it is measured (`quorum/src/outlook.rs`). The outputs of such HTLCs [count likewise](tiny-forwards-outputs-outgrow-wallet.md).

**Cost.** A tiny forward takes nearly as much of the wallet's cover as a large one, so a small wallet admits fewer.
