# After a restore under a running LDK node, no node could start on its store

- State: fixed
- Harm: lost data
- Found by: an independent tester of the clients
- Test: `a_running_node_puts_back_what_a_restore_took_from_its_store` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node went on after `accept-loss`, or after a restore that had lost no channel state. Its standby then failed with "a page is missing".

**Cause.** Each entry of the store's log names the last, and the guard was never told that the cluster had lost some.

**Fix.** After an outage the guard writes nothing until a majority has told it their runs. If all of those have restarted, it reads the values and puts back each page that is missing, as it was (`ldk/src/store/mending.rs`).

**Cost.** The node keeps its log and snapshot in memory too, and reads its store once after such restarts. If a snapshot was taken since the backup, a node that dies while it puts pages back can still leave a log that cannot be read.
