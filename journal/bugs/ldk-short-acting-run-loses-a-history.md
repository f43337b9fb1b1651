# One payment on whole images cost an LDK node's store a whole history when the real disks returned

- State: fixed
- Harm: lost data
- Found by: a developer, who played the scenes of restores on whole images
- Test: `images_that_have_served_keep_their_history_and_the_real_disks_refuse` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node took a payment on the images. On the real disks it was refused as `Forked`, and after the recovery a key from the real history was gone. So were that history's monitors of adopted channels.

**Cause.** The first act on a channel ended the [trial](../ldk-images.md#two-histories-of-the-store), which keeps both histories whole.

**Fix.** An act is noted, and the trial goes on to its 512th page. Such a trial is grafted too, but only for a recovery, which needs no manager. It brings its own keys, its preimages, and each monitor that it has taken further.

**Cost.** After a blackout a busy node erases nothing for 512 pages, and uses as many new ids. With 1,000 nodes its share of ids lasts for about 30 blackouts. [A longer run](ldk-two-acting-histories-keep-one.md) still loses a history, and so does [a second boot](ldk-second-boot-on-images-loses-history.md).

**Since then.** Two histories [are no longer merged](../ldk-images.md#merging-them-which-was-removed), and each set of disks keeps its own.
