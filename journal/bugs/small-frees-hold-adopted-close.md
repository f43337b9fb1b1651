# On full disks, another node's small frees held up an adopted channel's close, and a forward was lost

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `one_nodes_small_frees_leave_another_its_own` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** `node free-values` for 600,000 small values used up the reserve's 4,096 small frees. An LDK router's free of its token was never saved, so it signed no close, and lost 2,000,000 sat.

**Cause.** That count was one for all nodes.

**Fix.** Each node that has values gets an equal part.

**Cost.** Beside 1,000 such nodes, a node can close four adopted channels on disks that are down to their reserve.
