# An LDK node sent a channel's announcement signatures before its `channel_ready`, so the peer never announced the channel

- State: fixed
- Harm: minor
- Found by: a developer, who paused a process under an LDK scene
- Test: `an_announcement_does_not_overtake_channel_ready` in `crates/ldk/tests/node/openings.rs`

**How it showed.** The opening that nearly every LDK test begins with waited 120 s for the announcement, in one of 40 runs.

**Cause.** `channel_ready` waits for a point from the cluster. If the sixth block and the peer's `channel_ready` came first, LDK sent the signatures, which the peer ignored.

**Fix.** The signer refuses the announcement while it owes that point, and LDK asks again at the next block.
