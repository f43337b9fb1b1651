# Two full disks beside one absent replica stop all reads, though three full disks do not

- State: fixed
- Harm: minor
- Found by: a tester of the core
- Test: `testing/faults/tests/test_two_full_disks_stop_reads.py`

**How it showed.** Four trusted replicas answer, yet every `Read` ends as `CAUSE_NO_MAJORITY`, so the node cannot read its preimages. With a third disk full, the read brings them. It takes one replica down, two disks full, and a restart of the node or gateway.

**Cause.** The code in crates/writer/src/lanes/deciding.rs serves an undecided read only if three of the five say that they are full (peers.rs). A veto is just as impossible when fewer than three serving replicas have room.

**Tried.** Using `!link.has_majority_with_room()` there. That brings back [a wrong answer](read-shows-step-beside-full-disk.md), since `read` drops the mark of an undecided view.

**Fix.** Whenever fewer than three serving replicas have room, a read is marked as undecided and brings the preimages. Unless three disks are full it shows no step in flight.
Rust's `read` has no mark, so it still refuses such a view as `NoMajority`, and both connectors wait as before, but for [an LDK node on the cluster's store](ldk-no-start-on-full-disks.md).

**Cost.** None.
