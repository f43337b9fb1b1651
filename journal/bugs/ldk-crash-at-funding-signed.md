# A crash while a channel opened left an LDK node with its own store unable to start

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients
- Test: `a_crash_while_the_first_record_is_written_leaves_a_node_that_starts` in `crates/ldk/tests/node/openings.rs`

**How it showed.** A kill just after `funding_signed` was followed by `StartError::Behind`.

**Cause.** Our first commitment set out for the cluster before its record was written, and a store that lacks such a channel counts as an old backup.

**Fix.** That step waits for the write.
