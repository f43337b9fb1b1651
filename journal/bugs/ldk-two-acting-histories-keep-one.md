# If an LDK node writes much on whole images, or closes an adopted channel there, its store keeps only one history when the real disks return

- State: open
- Harm: lost data
- Found by: a developer, who played the scenes of restores on whole images
- Test: `a_long_run_on_images_hides_no_fork` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node took a payment on the images, and wrote 800 times. On the real disks it was refused as `Forked`, and after the recovery a key from the real history was gone. So are that history's monitors of adopted channels.
If each history has erased pages that the other builds on, no log is whole, and a recovery fails too.
If the real history was itself on trial, [its older value wins](ldk-idle-trial-outranks-a-later-one.md) where both wrote a key.

**Cause.** Both histories use the same values, and each id keeps one put.

**Tried.** A [trial](../ldk-images.md#two-histories-of-the-store) keeps both whole for 2,048 pages, or for [512 if the node acts](ldk-short-acting-run-loses-a-history.md). No node can do so for ever. Take a blackout that lost nothing, and a rollback to images of that same moment.
Node and replicas get the same bytes in both. In the first the node must reuse the old pages' room some time, and in the second that erases the real history. Nor can two managers that have both moved be made one.
A longer trial costs ids, which are never freed.

**A second reader** accepts that two managers cannot be merged. For the recovery that fails, the pages from before the trial could be kept until their room is needed.
