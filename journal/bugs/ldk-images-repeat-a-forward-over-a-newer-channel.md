# An LDK node that starts on images from the last second before a power cut can make or refund a waiting forward again, if nothing shows that they are old

- State: limit
- Harm: money
- Found by: a developer, who played the scenes of restores on whole images
- Test: `whole_images_repeat_one_over_a_newer_channel` in `crates/ldk/tests/node/lost_forwards.rs`

**When.** The images are from [the window](../../docs/promises.md#the-window), and the forward went over a channel that they lack. The same goes for a channel that they have, while its peer stays silent and no replica has seen [its close confirm](ldk-images-repeat-a-forward.md).

**Why it is a limit.** In one run the machines lose power while the HTLC waits, and lose nothing. In the other they go back to images of that moment, after the node has opened a channel and forwarded the HTLC over it.
The next peer does not mention that channel, and its funding looks like anyone's. Node and cluster get the same bytes. In the first run the HTLC must be forwarded or refunded before it expires, and in the second either loses it.
Holding it until the payer times it out on chain closes a sound channel in the first run, for each waiting HTLC of each blackout.

**Tried.** Release 0.4.0 held such HTLCs back in a recovery, and [no list of them was complete](../ldk-recovery.md).
An honest peer could hand back the newer channel's id through BOLT 1's peer storage, but the peer is who gains by silence. Ids from a counter would be worse than the bug: images would reuse keys whose secrets are out.

**A second reader** found that the argument holds for a known channel with a silent peer, for a false `attest` and for a restored bucket, as long as no forward waits for an outside write.
It does not hold for a newer channel on images that pass their marks. An opening could wait until its voters have landed a later mark, which costs a second for each channel. Only a zero-conf channel can open and forward within that window.
That cure is not taken, since [no answer waits for a mark](../marks.md). It would also leave the same loss to a silent peer with an older channel.
