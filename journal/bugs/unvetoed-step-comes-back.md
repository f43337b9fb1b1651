# A step that a read did not show can come back with an old disk, if that returns while a replica beside it hears fewer than three trusted ones

- State: open
- Harm: wrong answer
- Found by: a developer, and a tester of the core
- Test: `a_step_that_a_read_has_not_shown_does_not_come_back_with_an_old_disk`, `in_a_blackout_it_can_but_only_until_the_channels_next_step` and `a_read_for_which_full_disks_can_flush_no_veto_says_so` in `crates/consensus/tests/protocol/writers/tails.rs`, and `a_denied_step_does_not_come_back_with_an_old_disk_in_a_zone_that_is_cut_off` in `denials.rs` beside it

**How it showed.** Only in a test. A writer dies with a step on two replicas, which then get new disks. The next writer's read lacks the step. One of the old disks is put back, and a later writer adopts it.

**Cause.** A read that all five answer flushes no veto. Nor can one while three disks are full or the cluster is behind, and the node needs its preimages then, so it cannot wait.

**Tried.** A veto for every first read would end the first case. But on restored stores it would stand against [the last update of every channel](last-update-gives-way.md), which risks a revoked state for the sake of a rarer and smaller harm.

**Fix.** A rejoin [drops a tail](../lone-tails.md) that three trusted peers lack. A read that can flush no veto is marked as undecided.

**The limit.** With fewer than three trusted replicas the tail must be kept, since it may be a saved update. The channel's next step ends that.

**Reopened.** It also happens with four trusted, if the old disk returns in a zone that is cut off. Its trusted neighbour hears no majority, so it copies the tail, and later spreads it as its own.

**Left to try.** The neighbour cannot tell this from a blackout, where the tail may be a saved update. The doubt could travel with the tail until three trusted pages decide, which is a new safety rule and needs the model first. Taking only the tail's revocation risks [a revoked state](rejoin-drops-real-disks-update.md).
