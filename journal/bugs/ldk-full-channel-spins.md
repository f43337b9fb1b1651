# `ldk_node` spun at a whole core while the peer of a channel at `max_past_htlcs` was away

- State: fixed
- Harm: minor
- Found by: a tester of the LDK connector
- Test: `a_full_channel_whose_peer_is_away_leaves_the_node_idle` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** The idle router used 95% of a core.

**Cause.** Each `process` tried the close, and even a refused one wakes the node's loop.

**Fix.** It is tried only while the peer is connected, and at most ten times a second.
