# An LDK node that started on images from the last second before a power cut could make or refund a waiting forward again, if the channel that carried it had closed

- State: fixed
- Harm: money
- Found by: a developer, who played the scenes of restores on whole images
- Test: `whole_images_repeat_none_over_a_channel_that_has_closed` and `nor_do_they_while_the_replicas_have_yet_to_see_that_close` in `crates/ldk/tests/node/lost_forwards.rs`, `a_close_that_the_images_never_signed_puts_each_channel_of_its_node_in_doubt` in `crates/claims/tests/chain/spent_in_a_blackout.rs`

**How it showed.** Both peers connected, nothing was proved, and the node acted on the HTLC a second time.

**Cause.** Node and cluster are equally old, and no peer greets on a closed channel.

**Fix.** The chain shows a commitment with our signature, and a number that the cluster lacks. A replica checks that against three trusted ones, and puts each channel of the node in [doubt](../ldk-images.md#doubts). No LDK node starts on those.
One that has started during the wait for a proof writes nothing after a close, until the cluster has sealed that channel or the wait is over.

**Wrong guess.** The first draft tripped the cluster. But a hostile node can get a signature, have its tail dropped, and save another update in its place. The record then forgets the tail, so that node could have stopped every other.

**Cost.** After a blackout with blind replicas, a close holds the node's writes for up to a minute. As after any proof, the node's channels are left to their peers.

**Left.** With no such close on the chain it is [a limit of the window](ldk-images-repeat-a-forward-over-a-newer-channel.md).
