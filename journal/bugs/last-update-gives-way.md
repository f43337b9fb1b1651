# After all five stores were restored with no proof, the last update can give way to a fork, and its revoked commitment be published

- State: fixed
- Harm: revoked state
- Found by: the fixes to reads and restores
- Test: `a_saved_tail_does_not_give_way_to_a_step_on_the_backups` in `crates/quorum/tests/protocol/forks.rs`

**How it showed.** A step was saved on the backups, and all five newer stores then returned. The channel that had been updated last was closed at a revoked commitment.

**Cause.** A receipt waited for the next flush however long that took, so the newest update was still a tail on disk. The comparison of two histories looks only at saved states, and the merge dropped the tail.

**Fix.** A receipt is flushed after 250 ms at the latest. For the updates of the last moment, a store notes the commitments that its tails revoke when it finds that another has stood in for it, and that all five replicas have taken new incarnations since it last ran (`quorum/src/replica/forks.rs`). A merge that then gives one up marks the fork.
Marking every dropped tail would be wrong, since any writer that dies can leave one that is rightly outranked.

**Cost.** An idle replica flushes once more after its last update. One old backup looks the same as such a store if all five machines have rebooted since. If it holds a commitment of ours that was never saved, and the channel has not reached that number since, the channel is left to its peer.

**What stays.** A store whose machine rebooted more often in the lost history than its stand-in's did is not found to have had one. Its last 250 ms then fall under [old disks with no proof](old-disks-with-no-proof-publish-a-revoked-state.md), as do those of stand-ins that lose power in turn.
