# After a recovery, Core Lightning closes an unguarded channel for a paid forward, and pays no fee for that

- State: fixed
- Harm: money
- Found by: a tester of the connectors
- Test: `a_recovered_node_settles_a_forward_that_was_paid` in `crates/cln/tests/scripted/restores.rs`

**How it showed.** At 30 sat/vB the close stayed unconfirmed until 500,000 sat expired.

**Cause.** The backup lacked the forward, so the node tried it again, was declined, and failed the HTLC. It bumps a close only for an HTLC whose preimage it has.

**Fix.** `htlc_accepted` settles a replayed forward that is known to be paid, once the payer has agreed with the database. The channel stays open. An HTLC that [the node has failed already](cln-failed-htlcs-close-pays-no-fee.md) is not mended by that.
