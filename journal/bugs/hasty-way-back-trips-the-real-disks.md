# After whole images of five machines have saved updates, swapping all five at once stops the real disks for good

- State: open
- Harm: stops
- Found by: a developer
- Test: `all_five_at_once_lack_what_the_images_saved_and_resume_once_they_have_copied_it` in `crates/consensus/tests/protocol/way_back.rs`

**How it showed.** Only in a test, after a fault that is not covered. The images save an update before the proof comes. Against the advice of `status`, all five real disks then start together. They lack that update, so its proof trips them too. Nothing revoked is signed, but no order of disks makes the cluster serve again.

**Cause.** The stop is right, and a store that has tripped never counts as whole again. Between them the two sets of disks hold everything, but nothing records that three of each have been copied.

**Tried.** Counting those is the setback of 0.4.0, which [had nine open bugs](../salvage.md). A word of the operator's would be `accept-loss` again.

Ignoring the second proof would let the real disks sign a state that the images revoked. So would stopping only the proven channel, since the images may have saved others whose proofs never come.

This is no limit, since every update is still on some disk. But the two sets share five slots, so three of each never run together. Any rule must therefore store which of them have been copied, and keep that true across blackouts and further swaps. The setback's bugs were in just that.
