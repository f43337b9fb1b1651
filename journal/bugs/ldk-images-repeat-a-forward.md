# An LDK node that starts on whole images can make or refund a waiting forward again, if the channel that carried it is newer than they are or has closed

- State: open
- Harm: money
- Found by: a developer, who played the scenes of restores on whole images
- Test: `whole_images_repeat_none_over_a_newer_channel` in `crates/ldk/tests/node/lost_forwards.rs`, `whole_images_repeat_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** Both peers connected, nothing was proved, and the node acted on the HTLC a second time.

**Cause.** Node and cluster are equally old. No peer greets on a closed channel, and the secret of a newer one cannot be checked without its id, which is random. The incoming channel has had no new commitment of ours.

**Tried.** Release 0.4.0 held such HTLCs back in a recovery, and [no list of them was complete](../ldk-recovery.md). Left to try: ids that follow from a counter, so that an unknown channel's secret can be checked, and a stop at any close by a commitment that the cluster never signed.
