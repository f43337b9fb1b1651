# A step that a read did not show can come back with an old disk, if that returns while fewer than three replicas are trusted

- State: open
- Harm: wrong answer
- Found by: a developer, and a tester of the core
- Test: `a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk`, `in_a_blackout_it_can_but_only_until_the_channels_next_step` and `a_read_for_which_full_disks_can_flush_no_veto_says_so` in `crates/consensus/tests/protocol/writers/tails.rs`, and `a_denied_step_does_not_come_back_with_an_old_disk_in_a_zone_that_is_cut_off` in `denials.rs` beside it

**How it showed.** Only in a test. A writer dies with a step on two replicas, which then get new disks. The next writer's read lacks the step. One of the old disks is put back, and a later writer adopts it.

**Cause.** A read that all five answer flushes no veto. Nor can one while three disks are full or the cluster is behind, and the node needs its preimages then, so it cannot wait.

**Tried.** A veto for every first read would end the first case. But on restored stores it would stand against [the last update of every channel](last-update-gives-way.md), which risks a revoked state for the sake of a rarer and smaller harm.

**Fix.** A rejoin [drops a tail](../lone-tails.md) that three trusted peers lack. A read that can flush no veto is marked as undecided.

**Fixed since.** It also happened with four trusted, if the old disk returned in a zone that was cut off, whose other replica copied the tail. The doubt now [stays with the tail](../lone-tails.md).

**What is open.** The old disk takes part in a comparison of five, before the channel's next step.

**Why no rule was taken.** A comparison that drops a tail which one store holds freezes a revoked state in the model (`DropOnlyBesideTrusted`).
A narrower rule could drop it only from a store whose replica has since rejoined on another. By argument that is safe within the faults covered, but not beside whole images.
Let a step be saved as power is cut. Four images and an empty disk run, a node reads them, and one real disk returns in a blackout. The stores differ from this bug's in nothing that bears on the step, and here its secret is out.
`a_real_disk_that_returns_in_a_blackout_keeps_the_update_that_images_have_denied`, beside the other tests, holds that run.

**A second reader** accepts the argument.

**With marks** the narrower rule is still unsafe. The images of that run are from just before the step was saved, so they lie in [the window](../../docs/promises.md#the-window) and pass.

**Left to try.** Drop the tail only if three stores that lack it knew of the old disk's successor before this blackout, and have not rejoined since the old disk last saw them. All five would have to apply that alike, and copy the tail no earlier.
