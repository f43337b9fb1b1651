# `--node` refused a node that was added and had never connected

- State: fixed
- Harm: minor
- Found by: a reading of the manual
- Test: `a_node_that_has_never_connected_has_no_channels` in `crates/quorumwatch/tests/operator/nodes.rs`

**How it showed.** After `node add paris`, `channel list --node paris` said that no replica knew such a node, and pointed to `node list`, which showed it. `close` and `backup save` share that check.

**Cause.** The check against mistyped names asked only the replicas, which learn of a node when it first connects.

**Fix.** It also goes by the files: a node's bundle knows its own node, and an operator's the first node and those that the authority beside it lists. Away from the authority, such a name cannot be told from a mistyped one, so the refusal names both causes. A mere warning was not chosen, since `backup save` would then succeed with an empty backup under a mistyped name.
