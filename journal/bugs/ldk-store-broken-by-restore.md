# If whole machines are rolled back under an LDK node and no proof exists, its store loses confirmed writes, and no node can start on it

- State: open
- Harm: lost data
- Found by: an independent tester of the clients
- Test: `a_rollback_under_a_node_takes_nothing_from_its_store` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node went on after `accept-loss`, or after a restore that had lost no channel state. Its standby then failed with "a page is missing".

**Cause.** Each entry of the store's log names the last, and the guard was never told that the cluster had lost some.

**Fix.** After an outage the guard writes nothing until a majority has told it their runs. If all of those have restarted, it reads the values and puts back each page that is missing, as it was (`ldk/src/store/mending.rs`).

**Cost.** The node keeps its log and snapshot in memory too, and reads its store once after such restarts. If a snapshot was taken since the backup, a node that dies while it puts pages back can still leave a log that cannot be read.

**Now.** Release 0.5.0 dropped that fix, since restored stores no longer serve. Whole images do, and if no guarded channel has moved since, nothing stops them. The node's next entry then names one that they lack. The mending has not been put back: it would also write on images whose real disks are still to return.
