# Taking in a pool's copied operator's bundle overwrote a newer roster

- State: fixed
- Harm: minor
- Found by: reading
- Test: `a_copied_operators_bundle_is_taken_in_with_the_newest_placement_of_each_slot` in `crates/pool/tests/pool/folder.rs`

**How it showed.** After [a copy that lost the link](copied-pool-folder-renews-nothing.md), the next offline command put the copy's roster in place of the one that commands had kept current. Bundles for new nodes were then written with old addresses.

**Cause.** Every file of the copy was taken for the newer one.

**Fix.** The two rosters are merged, slot by slot.
