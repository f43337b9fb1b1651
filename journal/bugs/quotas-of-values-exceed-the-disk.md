# Nodes that stay within their quotas of values can fill the disks, which stops every node's updates

- State: fixed
- Harm: stops
- Found by: a review
- Test: `nodes_within_their_quotas_cannot_fill_a_disk` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** With a budget of 400 MiB for each store, one node put 320 MB. No node could update until it had freed them. Closes went out, and nothing was lost.

**Cause.** The quotas added up to at least 4 GiB, however small the disk. Also, a new node got its equal part whatever the earlier ones held. Four nodes that were added in turn, and each filled their quota, took more than any disk has.

**Fix.** A quarter of the room is kept from values, and no quota exceeds two thirds of what the other nodes leave of the rest. [The price](../values-on-disk.md#each-nodes-part) is that a lone node has 4 GiB only with 8 GiB of room.
