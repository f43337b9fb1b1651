# Beside replicas of 0.5.0, `node remove` locked a node out of its values without asking

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the operator's tools
- Test: `values_of_no_named_owner_may_be_any_node_s` in `crates/quorumwatch/src/commands/status/tests.rs`

**Cause.** An old replica does not say which nodes have values, and the command took that for none.

**Fix.** Such a replica's values count as anyone's.
