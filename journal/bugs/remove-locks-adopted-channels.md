# `node remove` did not ask before it locked an LDK node out of its only store

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `removing_a_node_with_values_and_freeing_them_each_take_the_operators_word` in `crates/quorumwatch/tests/operator/nodes.rs`

**How it showed.** A node whose open channels were all adopted was removed without `--yes`. Nothing could then close or watch those channels.

**Cause.** The command counted only the channels that the cluster guards.

**Fix.** It refuses while the node has values, and says what `--yes` would give up. No command reads a removed node's values out.
