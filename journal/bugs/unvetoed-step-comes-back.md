# A step that a read did not show can come back with an old disk, if its replica went through a blackout on a lost store and the disk returns in another

- State: limit
- Harm: wrong answer
- Found by: a developer, and a tester of the core
- Test: `a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk` and `nor_in_a_blackout` in `crates/consensus/tests/protocol/writers/tails.rs`, and for the limit `it_can_if_the_slot_was_lost_in_an_earlier_blackout_but_only_until_the_channels_next_step` there, and `a_real_disk_that_returns_in_a_blackout_keeps_the_update_that_images_have_denied` in `denials.rs` beside it

**How it showed.** Only in a test. A writer dies with a step on two replicas, which then get new disks. The next writer's read lacks the step. One of the old disks is put back, and a later writer adopts it.

**Cause.** A read that all five answer flushes no veto. Nor can one while three disks are full or the cluster is behind, but that read says that it is undecided, and so denies nothing.

**Fix.** A rejoin [drops a tail](../lone-tails.md) that three trusted peers lack. In a blackout, the old disk drops one that three whole stores have promised past.

**The limit.** Take two runs. In each, a step reaches replica 0, and the power is cut. Replica 0 starts on an empty disk with `replace`, a node's read does not show the step, and the first disk returns in a second blackout.

1. The step reached no other replica, and the other four disks are sound.
2. It was saved and its secret is out, but the other four are images from [the window](../../docs/promises.md#the-window), taken just before it.

Every store and the bucket hold the same bytes in both. Keeping the step makes the read of the first run untrue. Dropping it, or a veto at the read, signs a revoked commitment in the second, which 0.6.0 prevented. Refusing to close leaves an HTLC of the first undefended, within the faults covered. So every rule breaks a promise, and keeping the step costs least: it is valid, the peer has signed it, and the node finds it in its next read.

**The bound.** The channel's next step ends it. It takes a disk that [cannot tell](../contests.md) whether the cluster resumed on images after its last vote: its slot was lost or held its image at such a blackout, 16 blackouts have passed, or it last voted under 0.6.0.
