# An LDK node that writes on whole images before any proof loses what its store had on the real disks, and after a long run there can publish an adopted channel's revoked commitment

- State: open
- Harm: revoked state
- Found by: an independent tester of the clients
- Test: `a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`, `a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node started on restored stores, a peer proved the loss, and the operator brought all five newer stores back. The node then started only to recover, which closed both channels, and a key of its own was gone.

**Cause.** Every start wrote an entry before any peer connected. It built on the backup's log, and outranked the newer stores' pages.

**Fix.** While the replicas wait for a proof, a node that has started holds its writes until every channel's peer has greeted it. One that is told `Behind` by then never writes.

**Cost.** After all five replicas were down, a node that starts with a peer away stalls its first payment or write for 5 s. If the proof comes later than such a write, the store has two histories, as a channel would, and the node must recover.

**Now.** Release 0.5.0 dropped that hold, and it is back for guarded channels. It does not cover a proof that takes over 5 s, a start after the wait, or a node with only adopted channels. Such a store is refused as `Forked`, and its lost writes stay lost. By reading, it is not refused once the node has written as many entries on the images as they lacked, or a snapshot. It then goes on from the images' manager. Left to try: each run writes under ids of its own, so that both histories stay whole and the operator can choose.
