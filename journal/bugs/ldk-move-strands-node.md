# A `move_in` that could not put the old folders aside left no node able to start

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_move_that_cannot_retire_the_old_store_leaves_it_as_it_was` in `crates/ldk/tests/node/moves.rs`

**How it showed.** The `monitors` folder was a volume of its own, and could not be renamed. The manager had been replaced already.

**Cause.** The old store was put back only if it turned out to be running.

**Fix.** It is put back after any failure to retire it.
