# If whole machines were rolled back under an LDK node and no proof existed, its store lost confirmed writes, and no node could start on it

- State: fixed
- Harm: lost data
- Found by: an independent tester of the clients
- Test: `a_rollback_under_a_node_takes_nothing_from_its_store` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node went on after `accept-loss`, or after a restore that had lost no channel state. Its standby then failed with "a page is missing".

**Cause.** Each entry of the store's log names the last, and the guard was never told that the cluster had lost some.

**Fix.** Once three replicas have begun new lives, the guard reads the values before it puts any, and [puts back](../ldk-images.md#a-rollback-under-the-node) each page that is missing. Release 0.4.0 had such a mending, and 0.5.0 dropped it.

**Cost.** The node keeps its log and snapshot in memory too, and its writes wait for one read of its store after every third reboot of a replica. If it dies before it has finished, the writes since the images are on the real disks alone.
