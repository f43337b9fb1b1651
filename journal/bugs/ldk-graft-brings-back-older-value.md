# After a run on images, an LDK node's older value could replace a newer one

- State: fixed
- Harm: lost data
- Found by: a tester of the fixes
- Test: `images_that_have_served_keep_their_history_and_the_real_disks_refuse` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node wrote a key after a blackout, and again on images. On the real disks it started with the first value. No release had this.

**Cause.** Both histories were [trials](../ldk-images.md#two-histories-of-the-store), and the marks' random ids chose which was grafted onto the other.

**Fix.** The trial of the latest writer is grafted.

**Since then.** Two histories [are no longer merged](../ldk-images.md#merging-them-which-was-removed), and each set of disks keeps its own.
