# A step that a read denied can come back if two writers die in a row, the second while its invalid step is checked

- State: fixed
- Harm: wrong answer
- Found by: a developer
- Test: `nor_if_the_invalid_steps_writer_dies_before_its_veto` in `crates/consensus/tests/protocol/writers/denials.rs`

**How it showed.** Only in a test. As in [the fixed case](bad-step-hides-a-lone-step.md), an invalid step wipes a dead writer's lone tail while a copy is on its way. Here its writer dies too, before the veto. A third writer reads five empty answers, and then the copy arrives.

**Cause.** Only the second writer knew that a tail may have been wiped.

**Fix.** A record already keeps how far any dropped tail had come. A replica now tells a reader if one lay past its saved state, and five empty answers then need a veto. The writer's own note of invalid steps is gone.

**Cost.** One flush at each new writer's first read of such a channel, until its next step. A replica of 0.5.0 does not tell.
