# One replica that sent slowly could make a read of values fail

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes, by reading
- Test: `a_read_does_not_wait_for_good_for_one_replica_that_sends_slowly` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** Only in a test. The read ended as `NoMajority` after 10 s, though four replicas could have served it.

**Cause.** [The fix for thin lines](values-unreadable-on-thin-line.md) asked nobody again while any replica's bytes were arriving. No release has that.

**Fix.** That holds only while three are sending. With one or two, the others are asked after 4 s without progress.

**Cost.** Such a replica delays each page by 4 s, where 0.3.0 took 250 ms.
