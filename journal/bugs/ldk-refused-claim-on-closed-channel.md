# On a closed channel the cluster collected a timely claim that LDK refused, as when the node had cancelled the payment

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `on_a_closed_channel_one_that_the_node_has_cancelled_is_not_collected` in `crates/ldk/tests/node/claims.rs`

**How it showed.** The node failed a held payment, and then called `save_preimage` and `claim_funds`. The cluster got the preimage, and LDK reported no payment.

**Cause.** The manager lists no HTLC of a closed channel, so the guard [went by LDK's deadline](ldk-late-claim-on-closed-channel.md).

**Fix.** LDK puts the preimage of each claim that it takes into the channel's monitor, and the guard has the store that holds those. So wherever the manager cannot be asked, it reads the monitor and its updates. That also replaces the guess for a loop that is late.

**Cost.** A refused claim has its monitor read up to twice a minute, until the channel is pruned. It is still collected if the store has no monitor under LDK's name, by a recovery, and by a start that has to wait for the replicas.
