# Three calls of LDK's block while no replica answers

- State: fixed
- Harm: stops
- Found by: the documents' own limits
- Test: `a_new_channel_does_not_block_while_the_cluster_is_away` in `crates/ldk/tests/node/keys.rs`, `a_greeting_from_long_ago_does_not_block_while_the_cluster_is_away` in `crates/ldk/tests/node/keys.rs`

**How it showed.** With the cluster out of reach, `create_channel` blocked once the 64 pooled keys were used. So does a peer's request for a point that was not fetched ahead, and for up to 0.5 s an announcement.

**Cause.** LDK allows no error when it asks for a new channel's keys, and panics on one for a point at a reconnect. Only the cluster can derive either.

**Tried.** The pool and the window of points make it rare. `generate_channel_keys_id` and `pubkeys` return no `Result`, and made-up keys would open a channel that nobody can sign for. The handler cannot help either: LDK asks for the keys when the node accepts or creates a channel, and not when the peer's message comes. A larger pool only moves the point at which it blocks.

**Fix.** The handler does see the message that LDK makes of the keys. So with no keys in 2 s the channel gets made-up ones, its signer refuses every commitment, and the handler drops its first message and closes it. The handler also fetches a greeting's point before LDK sees the greeting, and hangs up if that takes 2 s. The announcement's wait was bounded already.
