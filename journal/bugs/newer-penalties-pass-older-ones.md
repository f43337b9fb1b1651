# With cheats in two blocks in a row, newer penalties took the room of older ones

- State: fixed
- Harm: late penalty
- Found by: a tester
- Test: `newer_penalties_do_not_take_the_room_of_older_ones` in `crates/claims/tests/chain/waves.rs`

**How it showed.** After 1,350 cheats in one block and 1,000 in the next, 343 were punished in their fourth block. Oldest first, all would have been in time.

**Cause.** All penalties had one rank, and equals do not outbid each other.

**Fix.** Penalties rank by their last block. Older ones bid a tenth above newer ones only if those could take their room, so a few cheats pay what they did. All late ones share a rank with those in their last block, which keeps the steps to two.
