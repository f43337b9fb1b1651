# With under 256 MiB free, a node could put no value, and an LDK node lost a forward

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `a_small_node_has_room_until_the_disk_is_full` in `crates/quorum/src/value_quota.rs`

**How it showed.** With 200 MiB free and a store of 119 kB, an LDK node saved nothing, and could not close an adopted channel. `status` gave no warning. No release had this bug.

**Cause.** [The room that is kept from values](quotas-of-values-exceed-the-disk.md) was then all of it, so the quota and its reserve were 0.

**Fix.** At most half of the room is kept. `status` warns once a node has used three quarters of its quota.

**Cost.** Values can now fill a disk that has under 128 MiB of room.
