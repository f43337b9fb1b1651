# An LDK node that has read a backup can close a healthy channel as the newer stores return

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks` in `crates/ldk/tests/node/restores.rs`

**How it showed.** In about half of the runs. LDK had ordered a close for an HTLC that was overdue in the backup, and the order landed before the node was told `Behind`.

**Cause.** A force close is tried again while the cluster is behind, and races [the check of the store](ldk-start-while-behind.md).

**Fix.** A force close waits for that check, and never goes out if the check fails.

**Cost.** A close that LDK orders at its start can come half a second later.

**Now.** A node that has seen its cluster behind [signs nothing more](ldk-start-while-behind.md).
