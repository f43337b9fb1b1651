# Three calls of LDK's block while no replica answers

- State: open
- Harm: stops
- Found by: the documents' own limits
- Test: `a_new_channel_does_not_block_while_the_cluster_is_away` in `crates/ldk/tests/node/limits.rs`

**How it showed.** With the cluster out of reach, `create_channel` blocked once the 64 pooled keys were used. So does a peer's request for a point that was not fetched ahead, and for up to 0.5 s an announcement.

**Cause.** LDK allows no error when it asks for a new channel's keys, and panics on one for a point at a reconnect. Only the cluster can derive either.

**Tried.** The pool and the window of points make it rare. The channel handler could turn a peer's opening away while the pool is empty. The node's own `create_channel` has no such place.
