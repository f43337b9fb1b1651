# An intercepted HTLC went out over a moved-in node's first guarded channel although the fee wallet was empty

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `nor_by_a_node_that_has_only_adopted_channels` in `crates/ldk/tests/node/declines.rs`

**How it showed.** The node intercepted 100,000 sat, opened a channel just in time, and forwarded over it.

**Cause.** An HTLC is judged as it arrives, and none was while the node had no guarded channel.

**Fix.** A node with `accept_intercept_htlcs` has all of them judged, from just after its first `process`.

**Cost.** Such a node needs the fee wallet for its forwards before its first guarded channel, as it does afterwards.
