# A newer store that missed the last update does not count as returned, so ending BEHIND can take all five

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for restores
- Test: `test_five_restored_stores_refuse_and_the_real_disks_resume_in_any_order` in `testing/faults/tests/test_old_disks.py`

**How it showed.** One zone lost power an update before the rest. After a restore, its two newer stores and a third were put back. They held everything, and `status` still said BEHIND, with one store returned. The other two end it. If they are gone, only `accept-loss` does.

**Cause.** A store counts only if it starts with the state of the setback's first proof, which two of five sound stores may lack.

**Fix.** A store's own [durable witness](../durable-witness.md) says whether it is the real one, however far it lagged. Nothing is counted as returned any more.
