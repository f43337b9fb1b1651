# Images of three machines from the last second before a power cut, or ones that are falsely attested, can publish a revoked commitment if no proof comes before the close

- State: limit
- Harm: revoked state
- Found by: the developers, and an independent tester of suspected losses
- Test: `three_to_five_images_never_serve_and_the_real_disks_resume` in `crates/consensus/tests/protocol/marks.rs`, and for the limit `images_that_pass_close_for_an_overdue_htlc_if_no_proof_ever_comes` in `crates/claims/tests/chain/behind.rs`

**How it showed.** All five stores are restored across a reboot, the node has restarted, and no peer reconnects. After a minute, an HTLC of the backup has its revoked commitment published. An ordered close does not wait that minute. Nor does any close if one or two replicas stayed up, and were cut off while the three saved the update.

**Cause.** Every byte that the cluster can read is the same as after a blackout on current disks, when that close is owed.

**Fix.** A [durable witness](../durable-witness.md) exposes each restored store, and a [mark](../marks.md) outside the five machines each whole image. We had thought that this took a counter in hardware, but any memory outside the restore will do.

**The limit** is [the window](../../docs/promises.md#the-window). Take an image after the last mark that ever lands, release a secret, and cut the power. The image and the bucket hold the same bytes as after a cut at the image's own moment, when the close is owed. Only an outside write before each release could tell them apart, which would put the bucket's delay and its outages on every update.

**Checked** by a second reader: a shorter period narrows the window and never closes it, the node may have restarted, and a peer that gains by silence gives no proof. Never closing without a proof loses the HTLC after every plain blackout beside a silent peer. The tests show that an image from a second before a later mark is refused, and `an_image_from_after_the_last_mark_passes` and `a_bucket_that_is_away_stops_nothing_and_images_from_after_the_lapse_fail` name the window's other edges.
