# `replay` ignores a field that it does not know

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `a_bad_line_is_named_with_its_cause` in `testing/trace/tests/traces.rs`

**How it showed.** A trace whose header gave `"nodes": 1000` was played with one node, and every promise was reported kept. A misspelt optional field, such as `block` for `blocks`, silently took its default.

**Cause.** The reader accepted unknown fields on purpose, so that a trace could carry notes.

**Fix.** The header and every event refuse an unknown field, with its line, before a cluster starts.
