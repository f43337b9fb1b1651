# A late HTLC that the node had failed closed its channel, if the same commitment settled another payment

- State: fixed
- Harm: stops
- Found by: an independent tester of the core
- Test: `a_late_htlc_that_is_failed_beside_a_settled_one_closes_nothing` in `crates/claims/tests/chain/payers.rs`

**How it showed.** A commitment paid us 2,000 sat more. The cluster took that for settling a failed HTLC of 500,000 sat, closed the channel and claimed it.

**Cause.** Any gain counted as settling every HTLC that was dropped.

**Fix.** A late HTLC counts only if the gain covers it, once the HTLCs with a saved preimage are taken off. Where the amounts allow both readings it still counts, since the other mistake loses it. So a refund of ours that is as large, in the same commitment, still closes the channel.
