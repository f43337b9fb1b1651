# An LDK recovery after a plain start on restored stores can forward a waiting HTLC a second time, if the guarded channel that carried it has closed

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `a_forward_over_a_guarded_channel_that_has_closed_since_is_not_repeated` in `crates/ldk/tests/node/unseen_forwards.rs`

**How it showed.** In the test. The peer closed the channel that had carried the HTLC since the backup. A plain start on the restored stores saved that close, and the recovery after it offered the HTLC over another channel. Without the plain start the repeat is held up, on the real programs too. There it was also held up after a plain start of 1 s.

**Cause.** `doubt_for_recovery` doubts only the guarded channels that LDK has open.

**Tried.** No fix. Doubting every closed one would [close healthy channels](ldk-long-closed-channel-holds-forward.md), since no peer greets the node on it. The note in `spent.rs` tells a close from before the backup from a later one, but only for adopted channels.
