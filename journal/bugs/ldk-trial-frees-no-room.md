# After a blackout, an LDK node's removals free no room

- State: open
- Harm: minor
- Found by: a tester of the fixes
- Test: `a_removal_frees_room_after_a_blackout` in `crates/ldk/src/store/log_tests.rs`

**How it showed.** A nearly full store was emptied after the start. Three of the next four writes failed as full, and the node declined forwards. 0.5.0 did not have this.

**Cause.** A [trial](../ldk-images.md#two-histories-of-the-store) erases nothing, and lack of room ended it only after the write had failed.

**Tried.** A refused page ended the trial, waited for its erasures and a new pong, and was put again. It was left out, since its scene on disks of 256 MiB never passed. Such a fix needs a test of the failed write in place of this one.
