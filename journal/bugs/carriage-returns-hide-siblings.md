# Bare carriage returns hid the lines of `siblings`

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `a_fleets_clusters_are_siblings_and_a_later_one_can_join_them` in `crates/quorumwatch/tests/operator/init.rs`

**How it showed.** The first comment swallowed the file, so the cluster had no siblings.

**Cause.** Only lists of channels took a lone carriage return for a line's end.

**Fix.** The one reader of files that people write does so.
