# After all five stores were restored with no proof, the last update can give way to a fork, and its revoked commitment be published

- State: fixed
- Harm: revoked state
- Found by: the fixes to reads and restores
- Test: `a_saved_tail_does_not_give_way_to_a_step_on_the_backups` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** A step was saved on the backups, and all five newer stores then returned. The channel that had been updated last was closed at a revoked commitment.

**Cause.** A receipt waited for the next flush however long that took, so the newest update was still a tail on disk. The comparison of two histories looks only at saved states, and the merge dropped the tail.

**Fix.** A receipt is flushed after 250 ms at the latest. For the updates of the last moment, a store remembers its tails if another has stood in for it and all five replicas have rejoined since it last ran. Once three such stores have brought the same tail, they note the commitment that it revokes, which is then never signed (`consensus/src/brought_tails.rs`).
Marking every dropped tail would be wrong, since any writer that dies can leave one that is rightly outranked. So was [taking one store's word](old-backup-strands-channel.md).

**Cost.** An idle replica flushes once more after its last update.

**What stays.** Those last 250 ms fall under [old disks with no proof](old-disks-with-no-proof-publish-a-revoked-state.md) until three of their holders are back, and have not restarted. They stay there for a store whose machine rebooted more often in the lost history than its stand-in's did, and for stand-ins that lose power in turn.

**Since 0.5.0.** Restored stores save nothing, so brought tails are gone. After whole images, the last 250 ms are protected by [kept shares](../kept-shares.md).
