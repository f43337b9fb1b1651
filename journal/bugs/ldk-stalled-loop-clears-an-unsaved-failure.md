# `may_have_been_paid` was false for an unsaved failure if the node's loop stalled for 100 ms

- State: fixed
- Harm: money
- Found by: a tester
- Test: `a_failure_is_in_doubt_while_the_loop_stalls` in `crates/ldk/tests/node/store.rs`

**How it showed.** The loop was held for 2 s by a slow Bitcoin node. A payment of 2,000,000 sat was cleared as failed, the node died, and its standby paid it.

**Cause.** After 100 ms with no commit the call guessed that its caller held the loop up, and only had a majority confirm the writer.

**Fix.** On any thread but that of `process`, the answer is false only once the failure is saved.

**Cost.** A caller that holds the loop up from another thread blocks for 5 s, and gets true.
