# A replica's restart refills a channel's budget, so claims pay more than they save

- State: fixed
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `test_a_restart_does_not_refill_a_channels_budget` in `testing/faults/tests/test_chain_fees.py`, and `a_restart_neither_refills_a_channels_budget_nor_cuts_it` in `crates/claims/tests/chain/outlays.rs`

**How it showed.** An anchor child paid 384,750 sat. After one restart the HTLC claim paid 855,000 more, for an HTLC of 1,000,000.

**Cause.** Only a replica that read its block knows what the child paid (`claims/src/chronicle.rs`).

**Fix.** What a channel has spent comes from the chain (`claims/src/resolver/outlay.rs`). A close with HTLCs has our anchor looked up with its other outputs, and the node is asked for the fee of a child or a claim whose coins the replica never saw.

**Cost.** One more call, `getrawtransaction`, which an `rpcwhitelist` has to allow. Until it is answered, a child counts as 40% of the HTLCs, and an unknown claim as half of what is left.
