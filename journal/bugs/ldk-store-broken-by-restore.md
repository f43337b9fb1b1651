# After a restore under a running LDK node, no node could start on its store

- State: fixed
- Harm: lost data
- Found by: an independent tester of the clients
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** The node went on after `accept-loss`, or after a restore that had lost no channel state. Its standby then failed with "a page is missing".

**Cause.** Each entry of the store's log names the last, and the guard was never told that the cluster had lost some.

**Fix.** After an outage the guard writes nothing until a majority has told it their runs. If all of those have restarted, it reads the values and puts back each page that is missing, as it was (`ldk/src/store/mending.rs`).

**Cost.** The node keeps its log and snapshot in memory too, and reads its store once after such restarts. If a snapshot was taken since the backup, a node that dies while it puts pages back can still leave a log that cannot be read.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
