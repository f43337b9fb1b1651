# After a restore, two histories of a channel that are two or more updates apart can merge with no alarm

- State: open
- Harm: money
- Found by: a developer
- Test: `two_histories_that_are_far_apart_are_known_for_two` in `crates/quorum/tests/protocol/forks.rs`

**How it showed.** Only in a test. Three or more stores are restored, and a peer goes on from the old state before any proof comes. When the newer stores return, the history that is ahead in every number is kept. Its commitment is not revoked, but the other's payments are gone, and a penalty lacks the other's HTLCs.

**Cause.** A state names only the digest before its own, so nothing shows whether it descends from one that is further back.

**Tried.** Marking every channel that both sides changed would also mark those whose steps the node merely sent again, which is the usual case, and leave them to their peers. An exact test needs a digest for every past update, which the history does not keep. A mark would only name the loss, since two histories cannot be merged.
