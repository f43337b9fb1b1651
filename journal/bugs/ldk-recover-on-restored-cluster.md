# A recovery on a restored cluster reported a paid payment as failed, and refunded a forward that could be claimed

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `a_recovery_doubts_the_payments_of_a_channel_whose_peer_proves_the_loss` in `crates/ldk/tests/node/restores.rs`

**How it showed.** A peer proved the loss and closed, the operator accepted it, and the node restarted. It then gave `PaymentFailed` for 2,000,000 sat that were paid, with no doubt. In another run it refunded a forward, which the next peer then claimed.

**Cause.** The guard doubted and contested a channel's payments only if the cluster was newer than the node. Here both were equally old.

**Fix.** A peer's proof in a recovery does the same, and the channel's record keeps that for later starts.

**Cost.** The incoming channel of such a forward is closed. Neither the node nor the cluster knows of a forward that was made after both backups.
