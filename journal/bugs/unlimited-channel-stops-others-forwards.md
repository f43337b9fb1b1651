# One channel without limits made every node's forwards dearer

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `another_nodes_channel_without_limits_makes_no_forward_dearer` in `crates/claims/tests/chain/room.rs`

**How it showed.** A forward between two channels with 50 slots was declined for good, because another node had an idle channel with 483.

**Cause.** Writers priced each forward with the most slots of any channel in the cluster.

**Fix.** They go by their own node's channels. A node's own channel without limits still makes its forwards dearer until the next measure.
