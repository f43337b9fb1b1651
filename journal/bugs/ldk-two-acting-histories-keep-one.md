# If an LDK node wrote much on whole images, or closed an adopted channel there, its store kept only one history when the real disks returned

- State: fixed
- Harm: lost data
- Found by: a developer, who played the scenes of restores on whole images
- Test: `images_that_have_served_keep_their_history_and_the_real_disks_refuse` and `a_long_run_on_images_hides_no_fork` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node took a payment on the images, and wrote 800 times. On the real disks it was refused as `Forked`, and after the recovery a key from the real history was gone. So are that history's monitors of adopted channels.
If each history has erased pages that the other builds on, no log is whole, and a recovery fails too.
If the real history was itself on trial, [its older value wins](ldk-idle-trial-outranks-a-later-one.md) where both wrote a key.

**Cause.** Both histories use the same values, and each id keeps one put.

**Tried.** A [trial](../ldk-images.md#two-histories-of-the-store) keeps both whole for 2,048 pages, or for [512 if the node acts](ldk-short-acting-run-loses-a-history.md). No node can do so for ever. Take a blackout that lost nothing, and a rollback to images of that same moment.
Node and replicas get the same bytes in both. In the first the node must reuse the old pages' room some time, and in the second that erases the real history. Nor can two managers that have both moved be made one.
A longer trial costs ids, which are never freed.

**Fix.** Images refuse to serve, unless they are from [the window](../../docs/promises.md#the-window). Once those have served, the real disks refuse, so neither history is overwritten. The node [merges nothing](../ldk-images.md#merging-them-which-was-removed). A real disk beside serving images is [a limit](restored-values-merge-by-stamp.md). If no log is whole then, a recovery starts from an empty store.
