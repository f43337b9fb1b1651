# The close of an unguarded channel for a paid HTLC that Core Lightning has already failed gets no fee

- State: open
- Harm: money
- Found by: a tester of the connectors
- Test: `a_close_to_claim_what_the_node_has_failed_is_paid_for` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** By reading, as the rest of [a mended bug](cln-close-to-claim-pays-no-fee.md). The scripted test shows only that the connector gives `close` and nothing more.

**Cause.** The node bumps a close only for an HTLC whose preimage it has, and takes none for one that it has failed.

**Not tried.** The connector could spend the anchor with the node's coins, through the stock signer.
