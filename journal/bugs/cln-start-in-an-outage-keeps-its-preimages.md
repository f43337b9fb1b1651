# A Core Lightning that started beside a cluster which did not serve handed it no preimage, and the HTLC was lost

- State: fixed
- Harm: money
- Found by: a tester, on a real node
- Test: `replicas_that_do_not_serve_claim_with_a_preimage…` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** Three replicas were back from a blackout, or the cluster was behind, and the node had restarted. The payer closed, the node had the preimage, and the payer took 500,000 sat back.

**Cause.** Saving a preimage waited for the takeover, which needs three trusted replicas. A node that runs without its cluster also dropped the preimages that `onchaind` was told.

**Fix.** Until it is the writer, the connector hands each preimage to the replicas that answer, as the gateway does. It does so without its cluster too.
