# A step that met a frozen channel could take 20 s, where the limit is 10

- State: fixed
- Harm: minor
- Found by: a developer, following a lead from reading
- Test: `a_step_that_meets_a_frozen_channel_late_has_only_the_rest_of_its_time` in `crates/consensus/tests/protocol/closing.rs`

**How it showed.** A step was held up for 6 s, met the freeze, and had not ended 4 s later.

**Cause.** Asking whether the frozen state includes the step began a call with 10 s of its own.

**Fix.** That call counts from when the step was given.
