# A late HTLC that the node had failed closed its channel, if the same commitment settled another payment

- State: fixed
- Harm: stops
- Found by: an independent tester of the core
- Test: `a_late_htlc_that_is_failed_beside_a_settled_one_closes_nothing` in `crates/claims/tests/chain/payers.rs`

**How it showed.** A commitment paid us 2,000 sat more. The cluster took that for settling a failed HTLC of 500,000 sat, closed the channel and claimed it.

**Cause.** Any gain counted as settling every HTLC that was dropped.

**Fix.** A late HTLC counts only if some of the dropped HTLCs, with it among them, add up to the gain. Where the amounts allow both readings it still counts, since the other mistake loses it. Of over ten, it counts whenever the gain covers it.

The first fix took every dropped HTLC with a saved preimage for paid. A tester had the node fail one of those beside a late HTLC that it settled, which then expired unclaimed.
