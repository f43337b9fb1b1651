# Between two Core Lightning nodes of one cluster, a cooperative close turns forced if the funder has more

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `testing/faults/tests/test_cln_two_nodes.py` on a real `lightningd`, and `a_channel_whose_ends_close_to_one_address_is_funded_with_a_warning` in `crates/cln/tests/scripted/close_to.rs`

**How it showed.** With the funder 2,000 sat ahead, `close` ended as forced, though [the cluster now signs it](cln-two-nodes-swap-closing-outputs.md).

**Cause.** Both outputs pay the sweep address. `lightningd` takes the first output with its script for its own, which is the smaller one, and so finds the fee too high. That check reaches neither the signer nor a tap.

**Fix.** Each channel has [a close script of its own](../close-scripts.md), so the outputs differ once either node has a descriptor or the funder names `close_to`. A fundee passes over an address that the funder has named.

**What remains.** With neither, and on a channel that 0.6.0 opened, both ends have promised the sweep address. `setchannel` with `ignorefeelimits` on the funder then skips the check, and the close is cooperative. A warning at the opening names that command.
The connector does not run it itself. Any peer can name the sweep script, and would then face one check fewer on the fee that we pay.
