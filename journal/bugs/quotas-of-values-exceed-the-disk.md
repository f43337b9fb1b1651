# Nodes within their quotas of values could fill the disks, which stopped every node's updates

- State: fixed
- Harm: stops
- Found by: a review
- Test: `nodes_within_their_quotas_cannot_fill_a_disk` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** With a budget of 400 MiB for each store, one node put 320 MB. No node could update until it had freed them.

**Cause.** The quotas added up to at least 4 GiB, however small the disk. Also, a new node got its equal part whatever the earlier ones held.

**Fix.** A quarter of the room is kept from values, and at least 256 MiB or a quarter of a smaller disk. No quota exceeds two thirds of what the other nodes leave of the rest, so a hard limit fits too. The two smallest disks can still fill with copies, which stops nothing while the other three serve.

**Cost.** A lone node has 4 GiB only with 8 GiB of room. On a disk that other data is filling, values stop growing sooner.
