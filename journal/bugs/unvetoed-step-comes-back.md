# A step that a read did not show can come back with an old disk, if images may have served since its last vote

- State: limit
- Harm: wrong answer
- Found by: a developer, and two testers
- Test: `a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk` and `nor_in_a_blackout` in `crates/consensus/tests/protocol/writers/tails.rs`. For the limit, `it_can_if_the_slot_was_lost_in_an_earlier_blackout_but_only_until_the_channels_next_step` and `it_can_with_a_real_disk_whose_contest_the_operator_has_dismissed` there, and `a_real_disk_that_returns_in_a_blackout_keeps_the_update_that_images_have_denied` in `denials.rs` beside it

**How it showed.** Only in a test. A writer dies with a step on two replicas, which then get new disks. The next writer's read lacks the step. One of the old disks is put back, and a later writer adopts it.

**Cause.** A read that all five answer flushes no veto. Nor can one while three disks are full or the cluster is behind, but that read says that it is undecided, and so denies nothing.

**Fix.** A rejoin [drops a tail](../lone-tails.md) that three trusted peers lack. In a blackout, the old disk drops one that three whole stores have promised past.

**The limit.** Take two runs. In each, a step reaches replica 0, and the power is cut. Replica 0 starts on an image, or on an empty disk with `replace`. A read does not show the step, and the first disk returns.

1. The step reached no other replica, and the other four disks are sound.
2. It was saved and its secret is out, but the other four are images from [the window](../../docs/promises.md#the-window). The operator wrongly says what is true of the first run.

The stores, the bucket and the operator give the same bytes. If an HTLC falls due, the cluster has three choices.

| it signs | which breaks |
| --- | --- |
| the earlier commitment | the second run, where that is revoked and 0.6.0 did not sign it |
| neither | the first run, whose HTLC is undefended within the faults covered |
| the step's | the first run's read |

The last costs least. The step is valid, the peer has signed it, and the node finds it in its next read.

**The bound.** The channel's next step ends it. The disk must be the real one of an image that served, and be admitted with `--not-rolled-back`. Or it returns in a blackout, and [cannot tell](../contests.md) whether images have served: its slot was lost or passed over at an earlier one, 16 have passed, or it last voted under 0.6.0. Keeping more than 16 would narrow that.

**A second reader** broke the first argument, which left the operator out, and found the way through a dismissed contest. Against this one a veto at the read, the peer's proof and further shares were tried, and none escapes.

**Tried.** Commit 13a8d8f2 stopped the cluster, and dropped the step at the operator's word. A false word then signed a revoked commitment that 0.6.0 kept unsigned, so it was taken out.
Dropping the tail once a contest is dismissed left a sound channel unable to close, and after a false word seven tests lost the last update. Hiding the step from reads until a close adopts it would narrow the limit, and is not built.
