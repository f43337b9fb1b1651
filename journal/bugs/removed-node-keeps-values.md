# A removed node's values could never be freed

- State: fixed
- Harm: stops
- Found by: a tester of the store
- Test: `a_nodes_values_are_freed_only_on_the_operators_word_after_its_removal` in `crates/consensus/tests/protocol/way_out.rs`, and `removing_a_node_with_values_and_freeing_them_each_take_the_operators_word` in `crates/quorumwatch/tests/operator/nodes.rs`

**How it showed.** The operator removed the node that had filled the disks, and they stayed full.

**Cause.** Only the node's own certificate could free them.

**Fix.** `node free-values` does. The tester's scene wanted the removal itself to, but the values may be the only monitors of adopted channels, so these tests replace it.
