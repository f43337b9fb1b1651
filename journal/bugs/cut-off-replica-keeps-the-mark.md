# A replaced replica that is cut off can keep its successor from marking

- State: open
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `a_successor_marks_beside_a_replaced_replica_that_is_cut_off` in `crates/consensus/tests/protocol/moves.rs`

**How it shows.** Cut a pool's host off from the pool, but not from the marks' bucket, and let the pool repair its cell. The old process goes on marking. In some repairs the successor lands no mark (none in 29 s), and `status` says that marks have lapsed, so a blackout would wait for `attest`. Nothing names the old host. It depends on the phases of the two periods, so repeat the repair.

**Cause.** After a conflict a replica reads the object at once, but puts only when its period is due (`go_on` in `crates/consensus/src/trust/marks.rs`). By then the rival has replaced that version, so the same one loses every time.

**Next.** Put straight after the read, and [never replace a later generation's mark](replaced-replica-overwrites-a-mark.md).
