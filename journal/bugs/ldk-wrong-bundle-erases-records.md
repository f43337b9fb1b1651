# One start with another cluster's bundle erased the guard's records, and the node could then only recover

- State: fixed
- Harm: stops
- Found by: a tester of the LDK router
- Test: `another_clusters_bundle_changes_nothing` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** Two funded channels had had no update. Back on its own cluster, the node got `Behind` for both.

**Cause.** A channel at commitment 0 that the cluster lacked was taken for a lost opening.

**Fix.** The store names its cluster and node, and any other bundle is refused before the takeover. A store of an earlier release gets that name only from a cluster that knows one of its channels, and loses no record until then.
