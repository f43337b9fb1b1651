# A standby of 0.5.0 could revoke a commitment that an LDK node had published on full disks

- State: fixed
- Harm: revoked state
- Found by: a developer, by reading
- Test: `so_is_one_whose_node_has_never_had_room` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** After such a close the store had only pages that 0.5.0 reads, and none of them told of it. No release had this bug.

**Cause.** [A close with no token](ldk-upgrade-on-full-disks-holds-close.md) was noted by freeing an unused id. Release 0.5.0 passes over freed ids.

**Fix.** The note is a value of one byte, and 0.5.0 starts on no store with a value that is not a page. Full disks and the quota take one byte wherever they take a free, whose stamp is larger. The model is `testing/model/src/flags.rs`.

**Cost.** A node can exceed its quota by a byte for each id. Full replicas of 0.5.0 take no such value, so the close waits for their upgrade. The test applies 0.5.0's rule to the values, and does not run that release.
