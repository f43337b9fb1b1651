# Giving back the room of freed values stopped all puts for seconds

- State: fixed
- Harm: stops
- Found by: an independent tester of the store
- Test: `a_checkpoint_begins_while_freed_values_are_being_reclaimed` in `crates/store/tests/store/chores.rs`

**How it showed.** With 1.5 GiB of values, of which 56% were freed, puts stood for about 9 s on all five, and many failed.

**Cause.** The rewriting held the lock that a flush only tries in order to begin a checkpoint. So none began, and the log ran so far ahead that values were turned away.

**Fix.** The rewriting has a fair lock of its own, which it shares with the checkpoint's commit, and it waits for a merge before it takes that.
