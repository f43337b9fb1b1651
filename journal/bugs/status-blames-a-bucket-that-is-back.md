# `status` said that the marks could not be reached once the bucket was back

- State: fixed
- Harm: minor
- Found by: a tester of 0.7.0
- Test: `a_read_that_succeeds_ends_the_failure_of_reads` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** After one failed read at a boot, the operator was sent to mend a sound bucket.

**Cause.** Only a put ended a failure, and a store that does not pass makes none.

**Fix.** Reads and puts each have their own failure.
