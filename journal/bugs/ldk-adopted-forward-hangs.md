# After a start beside blind replicas, a forward between adopted channels was neither made nor declined, and closed its channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the connectors
- Test: `beside_blind_replicas_an_adopted_channel_forwards_and_pays` in `crates/ldk/tests/node/mishaps.rs`, `so_it_does_one_that_came_before_the_start` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** No replica reached its Bitcoin node, and a node with only adopted channels restarted. LDK took a forward, the handler held it and all that followed, and the channel closed at the expiry. By reading, a payment of the node's own stopped its adopted channel in the same way. No release had either.

**Cause.** [An offer on an adopted channel waits for a height](ldk-adopted-forward-outlives-refund.md), but only a node with a guarded channel declined forwards for the lack of one.

**Fix.** The handler goes by [the age of the last height](../heights.md), so both go out.

**The first fix** declined forwards while there was no height, and asked LDK whether an offer was the node's own payment. A forward that was already in a commitment still stopped its channel.
