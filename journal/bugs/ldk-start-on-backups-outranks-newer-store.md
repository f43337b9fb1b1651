# An LDK node that wrote on whole images before any proof lost what its store had on the real disks, and after a long run there could publish an adopted channel's revoked commitment

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the clients
- Test: `a_long_run_on_images_hides_no_fork` in `crates/ldk/tests/node/restores.rs`, `a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`, `a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node started on restored stores, a peer proved the loss, and the operator brought all five newer stores back. The node then started only to recover, which closed both channels, and a key of its own was gone.

**Cause.** Every start wrote an entry before any peer connected. It built on the backup's log, and outranked the newer stores' pages.

**Fix.** Each history leaves a [mark](../ldk-images.md#two-histories-of-the-store) that no other touches, so a fork shows after a run of any length, also to a running node. Until the node acts on a channel it erases nothing and writes under ids of its own.
Such a run is grafted onto the real history, and the node goes on with both histories' keys.

**Cost.** One more put, after the entry's. The node's own writes wait for it, and so does each commit of a node with adopted channels.

**What is left.** A node that has acted on the images [must recover from one history](ldk-two-acting-histories-keep-one.md). Two histories choose the same mark once in 393,216 forks, if each began an era before its first write.

**Since then.** Two histories [are no longer merged](../ldk-images.md#merging-them-which-was-removed), and each set of disks keeps its own.
