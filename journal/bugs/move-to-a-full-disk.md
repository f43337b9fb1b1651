# A successor with no room replaces a healthy replica, and then blocks its own drain and the cell's repairs

- State: open
- Harm: stops
- Found by: a tester of pools
- Test: `a_store_that_is_never_rebuilt_holds_up_neither_its_own_drain_nor_a_repair` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** The successor was accepted and never rebuilt. Another host then died, and the cell stayed at three replicas beside idle standbys.

**Cause.** A successor seeks votes before it has copied anything. Peers refuse a repair beside a lost store, and a drain without four ready replicas.

**Left to try.** Have a live replica's successor copy before it asks for votes. Let the voters use [the placer's rule](two-failed-replicas-stay.md), after changing the model.
