# After a start beside blind replicas, a forward between adopted channels was neither made nor declined, and closed its channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the connectors
- Test: `beside_blind_replicas_an_adopted_channel_declines_forwards_and_pays` in `crates/ldk/tests/node/mishaps.rs`, `so_it_does_one_that_came_before_the_start` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** No replica reached its Bitcoin node, and a node with only adopted channels restarted. LDK took a forward, the handler held it and all that followed, and the channel closed at the expiry. By reading, a payment of the node's own stopped its adopted channel in the same way. No release had either.

**Cause.** [An offer on an adopted channel waits for a height](ldk-adopted-forward-outlives-refund.md), but only a node with a guarded channel declined forwards for the lack of one.

**Fix.** With no height, forwards are declined before LDK can act on an incoming HTLC: at its revocation, or at the first `process`. That lasts until there is a height. Declining at any such moment would have cost an idle node a pause and gossip at each outage.
The node's own payments no longer wait for a height. LDK must list the hash as one of its payments, and on no open channel as incoming.

**Cost.** A forward that LDK has already put into a commitment still stops its channel until there is a height. One with the hash of a pending own payment passes for that, if its incoming channel has closed.
