# After a blackout, an LDK node's removals freed no room

- State: fixed
- Harm: minor
- Found by: a tester of the fixes
- Test: `a_removal_frees_room_after_a_blackout` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** A nearly full store was emptied after the start. Three of the next four writes failed as full, and the node declined forwards. No release had this.

**Cause.** A [trial](../ldk-images.md#two-histories-of-the-store) erases nothing, and lack of room ended it only after the write had failed.

**Fix.** A refused page ends the trial, waits for its erasures, and is put again. Only a refusal after that counts.
