# The close of an unguarded channel for a paid HTLC that Core Lightning has already failed gets no fee

- State: fixed
- Harm: money
- Found by: a tester of the connectors
- Test: `a_close_to_claim_what_the_node_has_failed_is_paid_for` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** By reading, as the rest of [a mended bug](cln-close-to-claim-pays-no-fee.md).

**Cause.** The node bumps a close only for an HTLC whose preimage it has, and takes none for one that it has failed.

**Fix.** At each block the connector spends the close's anchor with one of the node's coins, through the stock signer. It bids the node's highest estimate, with up to half of what is claimed.

**The test changed.** It counted any other order than `close`, and now checks the child and its rate. `test_a_close_for_an_htlc_that_the_node_has_failed_is_paid_for` follows the coins on a real node.
