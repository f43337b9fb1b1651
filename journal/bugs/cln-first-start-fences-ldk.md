# Core Lightning's first start on a wrong bundle fences the LDK router that runs on it

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `a_first_start_fences_no_other_program` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** The start was refused, but only after the takeover, so the router ended.

**Cause.** As a gateway's, the first run could replace any writer that has no mark.

**Fix.** It replaces none without `takeover`.
