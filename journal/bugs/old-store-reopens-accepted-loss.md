# One old store from a loss that was accepted stopped a sound cluster as BEHIND, if a later setback had ended since

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `stores_that_once_tripped_do_not_end_a_cluster_that_an_earlier_release_has_resumed` in `crates/consensus/tests/protocol/tripped.rs`

**How it showed.** A loss was accepted, and a later setback ended with its stores back. One replica then started on a copy from the first. The four others saved no update until another `accept-loss`.

**Cause.** The copy weighs its proof again unless the last setback was accepted. The channel is still below that proof, so a setback begins.

**Fix.** The later setback [remembers the earlier one](old-store-reopens-setback-in-blackout.md), so the copy learns that its own has ended.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
