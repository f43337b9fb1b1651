# On full disks, a put that shrinks a value and ends as `Unknown` is refused each time that it is sent again

- State: fixed
- Harm: stops
- Found by: an independent tester of the core and the store
- Test: `a_shrinking_put_that_ended_as_unknown_can_be_sent_again_on_full_disks` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** The retry got `DisksFull` for as long as the disks were full. A free is not affected.

**Cause.** A full disk takes only a put that halves a value. The writer counts the new length as soon as it sends, and so does each replica that has the first try.

**Fix.** An equal retry keeps its first stamp, which a replica that holds it confirms without a write, and is judged by the length before the first try. Any other put to that id, or a new epoch, ends that.
