# After whole images of five machines had saved updates, swapping all five at once stopped the real disks for good

- State: fixed
- Harm: stops
- Found by: a developer
- Test: `three_to_five_images_never_serve_and_the_real_disks_resume` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** Only in a test, after a fault that is not covered. The images save an update before the proof comes. Against the advice of `status`, all five real disks then start together. They lack that update, so its proof trips them too. Nothing revoked is signed, but no order of disks makes the cluster serve again.

**Cause.** The stop is right, and a store that has tripped never counts as whole again. Between them the two sets of disks hold everything, but nothing records that three of each have been copied.

**Tried.** Counting those is the setback of 0.4.0, which [had nine open bugs](../salvage.md). A word of the operator's would be `accept-loss` again.

A trial let a tripped store count as whole once it had copied all that is proven. This scene then resumed. But so did four images beside one real disk that had missed an update, and they froze its revoked commitment: `stores_that_have_met_one_lagging_real_disk_do_not_resume` keeps that case.

The two sets share five slots, so three of each never run together. A safe rule must store that a majority of each was copied, and must tell a tripped store from one that was also damaged since. The first is a setback again, and was not built. The real disks can also [fence the writer](only-gateway-is-fenced.md) here.

**Fix.** Images no longer pass their [marks](../marks.md), so they save nothing, and the real disks resume in any order. After images from [the window](../../docs/promises.md#the-window) the stop is now the promise: a proof is final, and the funds are recovered.
