# Three nodes that stopped on a stale block outvote the longer chain, and an HTLC is lost

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `test_nodes_that_stopped_on_a_stale_block_do_not_outvote_more_work` in `faults/tests/test_chain_nodes.py`

**How it showed.** The two good nodes were called unfit. Nothing was frozen, and the peer timed out 3,000,000 sat whose preimage we held.

**Cause.** Tips are counted with no regard to their work (`claims/src/tracker/agreement.rs`).

**Tried.** Nothing yet. A tip that our node knows as stale, with less work, should have no vote.
