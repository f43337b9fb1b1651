# An LDK node on an old backup could refund a payment that it had claimed

- State: fixed
- Harm: money
- Found by: reading the code
- Test: `a_backup_refunds_nothing_that_the_node_has_claimed_since` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The node claimed a payment while the payer was away, and then started from a backup in which it was still held. LDK failed it back.

**Cause.** With its peer away the channel did not move on, so nothing showed the backup to be old.

**Fix.** As in [the forward whose channel is pruned](ldk-backup-mid-forward-refunds-paid.md): the guard closes the channel, and the cluster collects the HTLC.
