# A real disk whose machine had rebooted since its image was taken did not notice that image, and a revoked state was signed

- State: fixed
- Harm: revoked state
- Found by: a developer, on reading the fix for four real disks
- Test: `it_does_so_though_its_machine_had_rebooted_since_the_image_was_taken` in `crates/consensus/tests/protocol/writers/shares.rs`

**How it showed.** In a test. One disk that had given its share returned beside four whole images. It gave up its tail, and a close signed the commitment before it.

**Cause.** A disk learns of a stand-in from a life that ranks above its own. Both counted on from the backup, so one reboot was enough to rank the disk as high.

**Fix.** A life [counts on from the date](../dated-lives.md). With an image whose clock has lost the date, the first real disk still misses it, and the cluster stands as [if none had returned](old-disks-with-no-proof-publish-a-revoked-state.md).
