# Opening more channels at once than the key pool holds could deadlock an LDK node for good

- State: fixed
- Harm: stops
- Found by: an independent tester of the release
- Test: `openings_that_wait_for_keys_go_on_once_the_cluster_is_back` in `crates/ldk/tests/node/keys.rs`

**How it showed.** A node called `create_channel` 1,000 times on a healthy cluster and a busy machine. It hung, and settled no HTLC until it was killed.

**Cause.** The opening held LDK's lock of the peer, and waited for a key from the guard's thread. That thread waited for the lock of the limits. `process` held that one while it listed LDK's channels, because a temporary lives to the end of its statement. This came with 6655fb2.

**Fix.** `process` copies the limits before it calls LDK.
