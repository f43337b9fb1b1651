# An opening that a read did not find can appear later as a channel

- State: open
- Harm: minor
- Found by: a developer
- Test: `an_opening_that_a_read_has_not_shown_never_appears` in `crates/quorum/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. An opening reached two replicas before its writer died. The next writer's read found no channel, and a later one did. Nobody got its signatures.

**Cause.** No filler can take the place of an opening.

**Tried.** Nothing yet. Waiting for all five would stop a node's start while a replica is away. A freeze at no state would decide it, but burns the id.
