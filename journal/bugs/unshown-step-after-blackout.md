# For a minute after all five machines reboot, with a replica away, a step that a read did not show can come back

- State: open
- Harm: wrong answer
- Found by: a developer
- Test: `a_step_that_a_read_has_not_shown_just_after_a_blackout_never_appears` in `crates/quorum/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. A gateway dies with a step on replicas that then go away. Its successor's read lacks the step, and a later writer adopts it. The same can happen while three disks are full or the cluster is behind, and if the step's only holder is an old disk that is put back after all five have answered.

**Cause.** Only a filler outranks an unseen tail, and on stores that may be backups [it would fork the channel](read-forks-restored-channel.md).

**Tried.** Fillers in that minute, which was worse. A read that waits would hold up the node, whose peers must prove a loss in just that minute. The likely fix is a mark in the record that voids older tails and takes no `seq`, which needs a new disk and wire format.
