# A writer that starts just after the real disks have returned can be fenced by the one that had run on the images

- State: open
- Harm: stops
- Found by: a developer, who played the scenes of restores on whole images
- Test: `whole_images_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** A fresh LDK node was told that another writer had taken over. A later start got through.

**Cause.** Not proven. By reading, the real disks have heard of the images' last writer but hold a lower promise, and the new writer outbids only that.

**Tried.** Outbidding the announced epoch in the answers to a promise did not help, since those name only the stored one. Left to try: outbidding the one in each answer's head.

It shows in about half of the runs.
