# With the replicas' disks full, an LDK node's force close was never made

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `a_step_that_is_never_saved_gives_way_to_a_force_close_and_to_nothing_else` in `crates/ldk/src/signing/worker.rs`

**How it showed.** A peer's commitment was waiting for room. The node force-closed, and 12 blocks later the cluster still had the channel open.

**Cause.** A channel's worker does one thing at a time, steps first, and sent the step again for ever.

**Fix.** A step that has held a force close up for 1 s is given up. LDK has had no secret for it, so the close is safe at either commitment.
