# One full disk beside a hung or unreachable zone let no preimage be confirmed

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `a_full_disk_that_is_behind_confirms_a_preimage_while_the_node_reaches_only_three` in `crates/consensus/tests/protocol/hostile_nodes.rs`

**How it showed.** The node reached two sound replicas, and a full one that had missed some updates. Every `SaveFacts` ended as unknown. No release had this bug.

**Cause.** A full disk [no longer took the node's word](one-node-stops-every-rebuild.md) for how far a channel had come. But it fetches nothing while three peers with room answer its pings.

**Fix.** A peer's listing is enough, and a full replica follows those anyway.

**Cost.** A count in memory for each channel that it has missed.
