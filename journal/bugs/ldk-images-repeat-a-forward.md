# An LDK node that starts on images from the last second before a power cut can make or refund a waiting forward again, if the channel that carried it has closed

- State: open
- Harm: money
- Found by: a developer, who played the scenes of restores on whole images
- Test: `whole_images_repeat_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** Both peers connected, nothing was proved, and the node acted on the HTLC a second time.

**Cause.** Node and cluster are equally old. No peer greets on a closed channel, and the secret of a newer one cannot be checked without its id, which is random. The incoming channel has had no new commitment of ours.

**Tried.** Release 0.4.0 held such HTLCs back in a recovery, and [no list of them was complete](../ldk-recovery.md).

[Marks](../marks.md) now refuse all images but those from [the window](../../docs/promises.md#the-window). Both scenes pass once a mark has landed.

**A channel that is newer than the images is a limit of the window**, which `whole_images_repeat_one_over_a_newer_channel` shows. In one run the machines lose power while the HTLC waits, and lose nothing. In the other they go back to images of that moment, after the node has opened a channel and forwarded the HTLC over it.
The next peer does not mention that channel, and its funding looks like anyone's. Node and cluster get the same bytes. In the first run the HTLC must be forwarded or refunded before it expires, and in the second either loses it.

**Left to try.** An honest peer could hand back the newer channel's id through BOLT 1's peer storage, which makes its secret a proof. Ids from a counter would be worse than the bug: images would reuse keys whose secrets are out.
For the closed channel, the chain shows a commitment with a higher number than the cluster has signed. The replicas should weigh that as a proof. The guard's [doubt](../ldk-images.md#doubts) does not fit, since it would outlast the real disks' return and close every channel.
