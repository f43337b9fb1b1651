# A successor that had copied nothing from two full peers replaced a live replica, and updates stopped

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `a_successor_has_not_copied_while_it_is_level_with_only_two_peers` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** Two disks were full, and a replica with no Bitcoin node was drained. Its successor was accepted with none of 4,000 values, and then filled up. No release had this bug.

**Cause.** The successor used the ordinary catch-up, which follows two peers because they are a majority with the replica itself. A successor is no part of a majority.

**Fix.** A successor follows three peers, and has copied only once it is current with all three. Every move needs three trusted peers anyway.

**Cost.** One more peer lists its store for each move.
