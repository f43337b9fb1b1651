# Three nodes that stopped on a stale block outvote the longer chain, and an HTLC is lost

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_nodes_that_stopped_on_a_stale_block_do_not_outvote_more_work` in `testing/faults/tests/test_chain_nodes.py`, and `nodes_that_stopped_on_a_stale_block_do_not_outvote_the_chain_that_went_on` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** The two good nodes were called unfit. Nothing was frozen, and the peer timed out 3,000,000 sat whose preimage we held.

**Cause.** Tips are counted with no regard to their work (`claims/src/tracker/agreement.rs`).

**Fix.** A peer's tip that our node knows as stale, and has passed by more than 2 blocks, counts as behind and not as another chain. Those nodes then lose their say. If the good nodes never saw that block, or all replicas restart over 24 blocks later, the stuck ones keep it until their tip is too old.
