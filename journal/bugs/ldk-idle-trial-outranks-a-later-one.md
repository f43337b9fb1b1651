# After a payment on images that were taken with the power off, an LDK node's key could go back to an older value

- State: fixed
- Harm: lost data
- Found by: an independent tester of the connectors
- Test: `images_that_have_served_keep_their_history_and_the_real_disks_refuse` in `crates/ldk/tests/node/restores.rs`

**How it showed.** Since the images were taken, the real history had only written keys. The node took one payment on the images, and wrote one of those keys again. On the real disks it started with no refusal, and had the older value.

**Cause.** Both histories are [trials](../ldk-images.md#two-histories-of-the-store). `Log::load` grafts an idle one first, so that goes on top though it is the earlier.

**Fix.** Images refuse to serve, unless they are from [the window](../../docs/promises.md#the-window). Once those have served, the real disks refuse, so neither history is overwritten. The node [merges nothing](../ldk-images.md#merging-them-which-was-removed). A real disk beside serving images is [a limit](restored-values-merge-by-stamp.md).
