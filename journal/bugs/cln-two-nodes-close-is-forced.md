# Between two Core Lightning nodes of one cluster, a cooperative close turns forced if the funder has more

- State: open
- Harm: stops
- Found by: a tester of the connectors
- Test: `testing/faults/tests/test_cln_two_nodes.py`. It needs a real `lightningd`, whose own judgement this is, so CI skips it.

**How it showed.** With the funder 2,000 sat ahead, `close` ended as forced, though [the cluster now signs it](cln-two-nodes-swap-closing-outputs.md).

**Cause.** Both outputs pay the sweep address. `lightningd` takes the first output with its script for its own, which is the smaller one, and so finds the fee too high. That check reaches neither the signer nor a tap.

**Not tried.** `setchannel` with `ignorefeelimits` skips the check. But any peer can name the sweep script, and would then face one check fewer on the fee that we pay. A sweep script for each node needs no such trade.
