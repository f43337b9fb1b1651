# An LDK node could be refused as an old backup just after a channel was pruned

- State: fixed
- Harm: stops
- Found by: reading the code
- Test: `a_start_that_does_not_meet_a_prune_is_not_behind` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** The node heard that a channel was pruned, and its next start, among replicas that had not pruned it yet, failed with `StartError::Behind`.

**Cause.** One replica's event has the guard remove the channel's record, and a store that lacks a channel counts as old.

**Fix.** The guard leaves an empty record under `quorumwatch_retired`.

**Cost.** One key for each pruned channel, for good.
