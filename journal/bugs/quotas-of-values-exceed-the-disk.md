# Nodes that stay within their quotas of values can fill the disks, which stops every node's updates

- State: open
- Harm: stops
- Found by: a review
- Test: `nodes_within_their_quotas_cannot_fill_a_disk` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** With a budget of 400 MiB for each store, one node put 320 MB. No node could update until it had freed them. Closes went out, and nothing was lost.

**Cause.** The quotas add up to at least 4 GiB, however small the disk. Also, a new node gets its equal part whatever the earlier ones hold. Four nodes that are added in turn, and each fill their quota, take more than any disk has.

**A way out.** Limit each quota by the room that is really free. A lone node has to keep its 4 GiB, which release 0.4.0 gave it on any disk.
