# `pool status --wait` passed while every replica said that it would not start again

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the operator's tools
- Test: `what_a_replica_says_against_its_next_start_is_a_fault` in `crates/pool/src/agent/tests.rs`

**How it showed.** A copy had lost the seeds' mode. The pool passed for settled, and a rebooted host never started its replica.

**Cause.** The replica's own check of its bundle was not in `/slot`.

**Fix.** It is, and the agent reports it as a fault. A replica of 0.5.0 tells only `status --cell`.
