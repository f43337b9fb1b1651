# A witness's late copy took a saved HTLC out of the history, and a cheat with it went unpunished

- State: fixed
- Harm: money
- Found by: a tester, on real disks that drop unflushed writes
- Test: `a_receipt_that_a_late_copy_drops_leaves_its_history` in `crates/store/tests/store/side_by_side.rs`

**How it showed.** After a blackout three witnesses were a frame ahead of their logs, and were mounted late. The cluster resumed and looked whole. With the other two replicas down, a cheat's HTLC of 2,000,000 sat was never taken.

**Cause.** Without its witness the store logged a receipt, which made the history row, and then a peer's record, which therefore came with no rows. The late copy dropped the receipt, since it names no tail, and kept the record.

**Fix.** The frames that a late copy overtakes are first replayed as they were made, on a copy of the image. What then follows the late copy is each change in full, and of a dropped receipt its rows. It is all in `crates/store/src/replay.rs`.

**Why not at the write.** The proposal was to log a receipt's rows while a late copy is awaited. But a store does not always know that: one that was only killed, and whose witness is slow, goes on as proven. Nor would that mend a log that 0.7.0 has written, and it takes room on a full disk. Keeping the receipt is wrong, since it could settle the copy's tail.

**Not mended.** A store that lost a row under 0.7.0 and has made a checkpoint since still lacks it. Rebuilding it from its peers brings the row back if they have it.
