# A restored cluster did not list a channel that was opened after its backups, even once that was proven lost

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the fixes, by reading
- Test: `a_channel_that_the_images_lack_stops_them` in `crates/ldk/tests/node/restores.rs`

**How it showed.** An LDK node proved the loss of such a channel, and the operator accepted it. The cluster's list lacked the channel. A standby on a store as old as the backups then started, and doubted none of its payments.

**Cause.** The cluster keeps the proof in a record with no state, which `Channel::exists` left out of lists, reads and counts.

**Fix.** Such a record is listed, counted in `channels_outdated`, and marked `Lost` by `channel show`. An LDK start finds it in the list, and takes it as proof that its own store is old. A gateway's `Read` still refuses it as unknown, since nodes expect an open channel's parameters.

**Cost.** The record stays for good, so it raises one alarm with the proof and no lasting one, which would hide all others. [Nothing sweeps its close](lost-new-channel-is-not-swept.md).

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
