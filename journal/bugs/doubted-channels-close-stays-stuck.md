# The peer's stuck close of a channel in doubt got no child, and its HTLC was lost

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_serving_cluster_pays_for_the_waiting_close_of_a_channel_in_doubt` in `crates/claims/tests/chain/rescues.rs`

**How it showed.** Only in the test. The cluster signs no close of such a channel, and did not pay for the peer's either.

**Cause.** The watch for waiting closes asked only whether the channel was outdated.

**Fix.** It asks `is_left_to_peer`, as our own close does.

**Cost.** The child's fee.
