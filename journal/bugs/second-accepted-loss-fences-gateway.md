# Stores that turn up after a second accepted loss can fence the only gateway

- State: open
- Harm: stops
- Found by: the simulator
- Test: `stores_that_return_after_a_second_accepted_loss_do_not_fence_the_writer` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** A loss was accepted, the same backups were restored again, and that loss was accepted too. When the stores from between the two were put back, every update was answered `fenced`. The node must connect again.

**Cause.** A returning store forgets which writer it last heard announced, but only for a setback that outranks its own. The two have the same rank, so their names decide.

**Tried.** Forgetting that writer whenever a trusted peer knows of another setback was not enough: the store's incarnations can leave no peer trusted. Forgetting it on any peer's word would let all five forget it after a blackout, and a replaced writer take over again.
