# Four real disks returned beside images, dropped their saved update, and a close published the revoked state

- State: fixed
- Harm: revoked state
- Found by: a tester who followed the journal's leads
- Test: `one_real_disk_that_gave_its_share_keeps_the_revoked_state_unsigned` in `crates/consensus/tests/protocol/writers/shares.rs`

**How it showed.** Three replicas saved an update just before a power cut, and five whole images started. Four real machines returned one at a time, and the fifth had burnt. A close then broadcast the revoked commitment. Release 0.4.0 did not.

**Cause.** Each returning disk gave up its tail, and only three kept shares proved anything. The third had burnt.

**Fix.** A disk that finds that an image of itself has served keeps its shares as [orphans](../kept-shares.md#orphaned-shares). One that the image never knew is enough to leave the commitment before it unsigned. That trips no store, brings no step back, and ends with the channel's next commitment of ours.

**Cost.** A step that was never saved can now leave a channel to its peer until its next update. That takes a whole image in service, the real disk's return with that step, and two other replicas' reboots in between.
