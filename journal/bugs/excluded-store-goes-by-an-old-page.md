# An excluded store that waited missed a further loss, and no status asked for the operator

- State: fixed
- Harm: stops
- Found by: the simulator, at seed 30413
- Test: `an_excluded_store_that_waits_notices_a_further_loss` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** Replica 0 was excluded and had no mark, and it waited for `replace` to be given for 1. Then 3's disk was damaged. Now `attest` for 0 had to come first, and 0 never asked for it.

**Cause.** A store that cannot finish asks for its pages again, but not while it waited for its readmission. A lost store takes no new life, so nothing voided the page in which 3 had said that it was trusted.

**Fix.** Both waits ask again after the same pause. [Another silent wait](no-status-asks-beside-a-half-rebuilt-store.md) was found in the same run.
