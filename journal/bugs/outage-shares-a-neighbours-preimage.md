# After a short outage, another node's preimage closed a channel for an HTLC that its node had failed

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `nor_after_an_outage_in_which_its_claim_was_found` in `crates/claims/tests/chain/crossings.rs`

**How it showed.** Three replicas were stopped for 8 s. A node then failed an HTLC whose hash another node had claimed on chain, and the cluster closed its channel to claim it.

**Cause.** Every outage starts a search of the blocks for preimages, and what that found was saved on any node's received HTLC.

**Fix.** A search's preimages are saved only in a cluster that is proven behind. In an outage they still claim outputs and pay for a close that waits in the mempool, since an outage may hide a loss.
