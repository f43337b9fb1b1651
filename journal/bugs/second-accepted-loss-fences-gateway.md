# Stores that turn up after a second accepted loss can fence the only gateway

- State: fixed
- Harm: stops
- Found by: the simulator
- Test: `real_disks_in_place_of_exposed_stores_need_no_proof_and_fence_no_writer` in `crates/consensus/tests/protocol/lost_stores.rs`

**How it showed.** A loss was accepted, the same backups were restored again, and that loss was accepted too. When the stores from between the two were put back, every update was answered `fenced`. The node must connect again.

**Cause.** A returning store forgets which writer it last heard announced, but only for a setback that outranks its own. The two have the same rank, so their names decide.

**Tried.** Forgetting that writer whenever a trusted peer knows of another setback was not enough: the store's incarnations can leave no peer trusted. Forgetting it on any peer's word would let all five forget it after a blackout, and a replaced writer take over again.

**Fix.** Restored stores admit no writer, and no loss is accepted. A node that has served on whole images of three machines can still be fenced, and is restarted. See [salvage](../salvage.md).
