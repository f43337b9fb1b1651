# A successor with no room replaced a healthy replica, and then blocked its own drain and the cell's repairs

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `a_store_that_is_never_rebuilt_gives_way_beside_a_dead_replica` and `a_successor_with_a_full_disk_seeks_no_votes` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** The successor was accepted and never rebuilt. Another host then died, and the cell stayed at three replicas beside idle standbys.

**Cause.** A successor sought votes before it had copied anything. Peers refused a repair beside a lost store, and a drain without four ready replicas.

**Fix.** A live replica's successor copies before it gets votes, and a full one seeks none, so the placer gives it up at once. A repair's successor can still fill up after its acceptance. Such a lost store may [now go](two-failed-replicas-stay.md) beside three trusted peers, and the placer moves it unasked once it holds up another slot's repair.
