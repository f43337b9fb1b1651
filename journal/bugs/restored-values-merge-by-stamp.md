# A real disk that is started beside serving images from the last second before a power cut merges its values with theirs by stamp

- State: fixed
- Harm: lost data
- Found by: a developer
- Test: `a_value_that_was_put_on_images_is_not_overwritten_by_an_earlier_put` in `crates/consensus/tests/protocol/resumptions.rs`

**How it showed.** Only in a test. Three or more stores are restored, and the node puts a value before any proof comes. If the lost stores had seen more writers than the backups, their earlier put wins when they return.

**Cause.** The highest stamp wins, and both histories counted epochs on from the backup.

**Fix.** A [durable witness](../durable-witness.md) exposes restored stores and a [mark](../marks.md) whole images, so they take no put. If images from [the window](../../docs/promises.md#the-window) have served, real disks that return together are exposed, and after a proof nothing is copied. Epochs [counted on from the date](../dated-lives.md) for one release, and no longer do.

One real disk that returns while the images still serve [stops the cluster](../contests.md), and no value is copied either way.
