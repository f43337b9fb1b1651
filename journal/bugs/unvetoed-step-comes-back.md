# A step that a read did not show could come back with an old disk

- State: fixed
- Harm: wrong answer
- Found by: a developer, and a tester of the core
- Test: `a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk`, `nor_in_a_blackout` and `if_the_slot_was_lost_in_an_earlier_blackout_the_step_goes_at_the_operators_word` in `crates/consensus/tests/protocol/writers/tails.rs`, and `a_real_disk_that_returns_in_a_blackout_keeps_the_update_that_images_have_denied` in `denials.rs` beside it

**How it showed.** Only in a test. A writer dies with a step on two replicas, which then get new disks. The next writer's read lacks the step. One of the old disks is put back, and a later writer adopts it.

**Cause.** A read that all five answer flushes no veto. Nor can one while three disks are full or the cluster is behind, but that read says that it is undecided, and so denies nothing.

**Fix.** A rejoin [drops a tail](../lone-tails.md) that three trusted peers lack. In a blackout, the old disk drops one that three whole stores have promised past.

**The last case.** Take two runs. In each, a step reaches replica 0, and the power is cut. Replica 0 starts on an empty disk with `replace`, a node's read does not show the step, and the first disk returns in a second blackout.

1. The step reached no other replica, and the other four disks are sound.
2. It was saved and its secret is out, but the other four are images from [the window](../../docs/promises.md#the-window), taken just before it.

Every store and the bucket hold the same bytes in both. Keeping the step makes the read of the first run untrue, and dropping it signs a revoked commitment in the second. That was written up as a limit, and a second reader broke the argument: the operator can tell the runs apart, and that blackout waits for `replace` anyway.

So a disk that [cannot tell](../contests.md) whether the cluster has resumed on images now contests, and drops the step at `attest --not-rolled-back`. That also covers a disk that last voted under 0.6.0, or over 16 blackouts ago.
