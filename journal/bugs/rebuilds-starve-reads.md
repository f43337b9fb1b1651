# While two replicas rebuilt, no node could read its values

- State: fixed
- Harm: stops
- Found by: a tester of the store
- Test: `rebuilding_peers_keep_no_node_from_its_values` in `crates/replica/src/lanes.rs`

**How it showed.** A node with ten values got `NoMajority` for 40 s beside three trusted replicas.

**Cause.** The one thread for copies always served peers first, and two kept it busy.

**Fix.** It serves peers and nodes in turn.

**Cost.** A node that reads can halve the speed of a rebuild.
