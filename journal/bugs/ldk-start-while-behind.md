# An LDK node that started on a cluster that was behind went on from the backup when the newer stores returned

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the LDK connector
- Test: `a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`, `a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`, `an_adopted_channel_waits_for_its_peers_proof` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The loss was proven, a standby started while the peers were away, and the operator brought the newer stores back. The node broadcast a revoked commitment of an adopted channel, and the peer took 9,997,074 sat. In other runs a confirmed key was gone, or no node could start again.

**Cause.** The guard let its held writes go once the cluster was no longer behind, whether the loss had been accepted or the stores had returned. It never read again, and its first entry outranked the newer log.

**Fix.** A node that starts while the replicas wait for a proof, or are behind, reads the values again before it writes, and once more when that is over. If they hold later entries than it has read, it stops with `Behind`, and its next start reads those (`ldk/src/store/origin.rs`). Until then it signs no adopted commitment.

**Cost.** Such a start reads the store up to twice more. A dead node's last entry can turn up late, so without a proof it takes two later entries. After a proof one is enough, which can stop a node once for no reason.

**Now.** Release 0.5.0 dropped that fix, and three rules have taken its place. A node that has seen its cluster behind signs and saves nothing more, and is told to stop once the cluster serves (`ldk/src/losses/rollbacks.rs`). A start that finds two histories in the store's log fails with `Forked`, if two entries of the lost one are left. No adopted commitment is signed while the replicas wait for a proof, which can delay such a close by a minute after a blackout.
