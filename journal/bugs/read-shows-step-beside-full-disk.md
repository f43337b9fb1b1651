# With one disk full and two replicas away, a read showed a step that was not saved

- State: fixed
- Harm: wrong answer
- Found by: the simulator
- Test: `one_full_disk_beside_two_absent_replicas_lets_no_read_show_an_unsaved_step` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** In seed 510023124, a node's read showed an opening that two replicas held.

**Cause.** A read stops waiting for a decision while three disks are full. The writer took any lack of three connected replicas with room for that.

**Fix.** It takes three that have said they are full. Otherwise a read [shows no step in flight](two-full-disks-stop-reads.md).
