# Concurrent writes could take an LDK node's store far past its quota

- State: fixed
- Harm: minor
- Found by: an independent tester of the LDK connector
- Test: `writes_that_wait_count_as_much_as_saved_ones` in `crates/ldk/tests/node/store.rs`

**How it showed.** 400 writes during a pause of 3 s were all taken, the store reached 286%, and forwards stopped.

**Cause.** A small value counted once while it waited, and up to four times in the log.

**Fix.** It counts the same in both places, and a write's check and its count are one step.
