# A quota that shrank below a node's values locked its store, and an LDK node of 0.5.0 lost a forward

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `a_quota_that_shrinks_leaves_the_node_its_reserve_and_no_more` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** A router had 100 MiB of values beside 120 MiB free. No payment and no removal ended. One of 0.5.0 could not note the close of an adopted channel, and lost 2,000,000 sat. Beside a neighbour's 300 MiB, a node with no values had a quota of 0. No release had this bug.

**Cause.** [The quota follows the free space](quotas-of-values-exceed-the-disk.md), and the reserve was counted from the quota. [The last fix](low-disk-stops-values.md) had mended only a lone small node.

**Fix.** A quota stops at what the node held within its last one, as far as the reserve fits in a quarter of the free space. Going by the use alone would let each put in the reserve raise the next quota, so replicas remember the last. Every node also has 8 MiB beside any neighbours. With 1 MiB, a tester's LDK node locked after 180 payments, since its log is 4 MiB long before it is compacted.

**Cost.** A restart of three replicas forgets the last quota, so a node that has used its reserve gets another.
