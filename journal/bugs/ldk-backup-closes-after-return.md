# An LDK node that has read a backup can close a healthy channel as the newer stores return

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `restored_stores_refund_none_that_is_newer_than_both_backups` in `crates/ldk/tests/node/lost_forwards.rs`, `restored_stores_refund_none_beside_an_orphaned_offer` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** In about half of the runs. LDK had ordered a close for an HTLC that was overdue in the backup, and the order landed before the node was told `Behind`.

**Cause.** A force close is tried again while the cluster is behind, and races [the check of the store](ldk-start-while-behind.md).

**Fix.** A force close waits for that check, and never goes out if the check fails.

**Cost.** A close that LDK orders at its start can come half a second later.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
