# A second of read errors made the last holder forget acknowledged values

- State: fixed
- Harm: lost data
- Found by: a tester of the store
- Test: `the_last_holder_of_a_put_keeps_it_while_its_reads_fail_beside_two_empty_stores` in `crates/consensus/tests/protocol/unreadable_values.rs`

**How it showed.** One zone had missed some puts, the other lost both disks, and the fifth replica's reads of a sound file failed briefly. It forgot seven values and became the third lost store, so nothing could be updated or closed again.

**Cause.** A replica forgot a put that it could not read once all four peers lacked it, though two of them were empty. It then counted as lost by its own choice.

**Fix.** Only [three trusted peers](../values-on-disk.md#damage) can show that a put was never saved. Forgetting one makes no store lost.

**Cost.** Disk format 6, for a stamp that is held without its bytes.
