# `pool upgrade` succeeded, and left replicas running on an old `siblings` file

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a_change_to_a_siblings_line_outdates_the_replica` in `crates/pool/src/agent/tests.rs`

**How it showed.** One cell got another sweep address. The other cell's replicas were not restarted, and so would have taken its penalties for the market's.

**Cause.** The agent remembered only how many lines the file had at a replica's start.

**Fix.** It remembers the text, as it does the settings.
