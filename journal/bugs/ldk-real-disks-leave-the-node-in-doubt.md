# With the real disks back, an LDK node could neither start nor recover, and was told to bring them back

- State: fixed
- Harm: stops
- Found by: a tester of the fixes for restores
- Test: `a_real_disk_among_the_images_ends_no_doubt` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The recovery failed with `ClusterInDoubt` on a sound cluster. No release had this.

**Cause.** The adopted peer's proof was written on the images, and outlived them.

**Fix.** A store with two histories shows that the real disks are back, so the recovery goes ahead.

**Since then.** Real disks [no longer return](../marks.md) once images have served, so a fork shows no such thing. The doubt stays, and the error names the way out: the peers' closes.
