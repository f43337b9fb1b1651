# A real disk that is started beside serving images from the last second before a power cut merges its values with theirs by stamp

- State: limit
- Harm: lost data
- Found by: a developer
- Test: `once_images_from_the_window_have_served_the_real_disks_refuse_and_keep_their_history` in `crates/consensus/tests/protocol/marks.rs`, and `real_disks_that_return_one_or_more_at_a_time_serve_no_more_and_neither_history_is_overwritten` in `tripped.rs` beside it

**How it showed.** Only in a test. Three or more stores are restored, and the node puts a value before any proof comes. If the lost stores had seen more writers than the backups, their earlier put wins when they return.

**Cause.** The highest stamp wins, and both histories counted epochs on from the backup.

**Fix.** A [durable witness](../durable-witness.md) exposes restored stores and a [mark](../marks.md) whole images, so they take no put. If images from [the window](../../docs/promises.md#the-window) have served, real disks that return together are exposed, and after a proof nothing is copied. Epochs [counted on from the date](../dated-lives.md) for one release, and no longer do.

**The limit.** One real disk returns while the images still serve, and no proof has come. It holds what an old disk holds that has a put which was never saved, and such a disk must rejoin. No rule can pick the right put either: swap the two histories' order in time, and every disk holds the same bytes.
