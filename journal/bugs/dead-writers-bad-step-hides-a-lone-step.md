# A step that a read denied can come back if two writers die in a row, the second while its invalid step is checked

- State: open
- Harm: wrong answer
- Found by: a developer
- Test: `nor_if_the_invalid_steps_writer_dies_before_its_veto` in `crates/consensus/tests/protocol/writers/denials.rs`

**How it showed.** Only in a test. As in [the fixed case](bad-step-hides-a-lone-step.md), an invalid step wipes a dead writer's lone tail while a copy is on its way. Here its writer dies too, before the veto. A third writer reads five empty answers, and then the copy arrives.

**Cause.** Only the second writer knew that a tail may have been wiped.

**Left to try.** A replica could store that an invalid step has replaced a tail, and say so to readers. That changes the disk and the wire. A veto at every first read would bring back [a worse bug](last-update-gives-way.md).
