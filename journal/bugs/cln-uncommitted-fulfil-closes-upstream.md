# A preimage that only the cluster ties to a forward closes a Core Lightning payer's healthy channel

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `the_node_is_told_of_a_fulfil_that_was_never_committed` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** A payee vanished between its fulfil and its commitment. The payer's channel was closed by force to claim 100,000 sat.

**Cause.** The node was given a preimage only for an HTLC that `onchaind` missed.

**Fix.** While a guarded channel's `onchaind` runs, the node is given each known preimage of an HTLC that was offered there.
