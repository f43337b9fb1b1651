# Bitcoin nodes that are known to be stuck hold a penalty's bid down

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `test_nodes_that_are_known_to_be_stuck_hold_no_bid_down` in `testing/faults/tests/test_chain_penalties.py`, and `stuck_nodes_hold_no_penaltys_bid_down` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** Three nodes stopped at 2 sat/vB, and were reported as unfit. Blocks then asked 30, and a penalty was unconfirmed after 20 blocks.

**Cause.** A quote is sent whenever the node answers, and every quote enters the median (`claims/src/engine/mod.rs`).

**Fix.** A replica whose node is unfit gives no quote while another node is fit.
