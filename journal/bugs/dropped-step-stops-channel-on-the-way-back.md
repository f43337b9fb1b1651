# A step that a real disk had dropped as unsaved stopped its channel on the way back

- State: fixed
- Harm: stops
- Found by: the simulator, before any release had it
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** In one restore of 20,000, a channel with one history could not be closed after whole images had tripped and the real disks were back.

**Cause.** A returning disk noted the highest commitment that it had ever accepted, in case the other history had displaced a saved tail already.

**Fix.** It counts a dropped tail only in a record that has met the other history, which the images' notes show. A store that trips still counts every one, since it cannot tell a real disk's saved tail from an unsaved one of its own.
