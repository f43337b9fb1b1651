# One cooperative close of an adopted channel could stop an LDK node's sweeper for good

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `the_node_can_sign_for_every_output_that_is_its_to_sweep` in `crates/ldk/tests/node/moves.rs`

**How it showed.** A channel with no upfront shutdown script closed to the cluster's sweep address. The node gave that output to `OutputSweeper`, as the manual said. It could not sign for it, and so never swept another 7,000,000 sat.

**Cause.** LDK reports any output to its shutdown script as spendable. It asks for that script without naming the channel, so the guard cannot give adopted channels another.

**Fix.** `Guard::is_nodes_to_sweep` tells such an output apart, and the manual has the node ask. A node has to add that call.
