# `--check` passed a bundle whose certificates a start refused

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `the_check_names_a_certificate_that_a_start_would_refuse` in `crates/server/tests/process.rs`

**How it showed.** A missing `trusted.pem` or a cut `identity.pem` was called fit.

**Cause.** Only the start loaded the credentials.

**Fix.** `--check` and a running replica's watch on its bundle load them too. The manual now also makes the durable witness's folder before its `--check`, which failed on a new host without it.
