# On a closed channel the cluster collects a timely claim that LDK refuses, as when the node has cancelled the payment

- State: open
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `on_a_closed_channel_one_that_the_node_has_cancelled_is_not_collected` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The node fails a held payment, and then calls `save_preimage` and `claim_funds`. The cluster gets the preimage, and LDK reports no payment.

**Cause.** The manager lists no HTLC of a closed channel, so the guard [goes by LDK's deadline](ldk-late-claim-on-closed-channel.md).

**Tried.** Nothing yet. On the cluster's store the monitor's update could decide alone. On a node's own store the guard sees no monitor.
