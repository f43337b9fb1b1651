# After one plain start, a backup that was read out of a cluster's store passed for current, and the node published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester who followed up leads
- Test: `a_copy_of_a_current_store_is_a_backup` in `crates/ldk/tests/node/images.rs`

**How it showed.** `open_to_recover` closed nothing. A force close then published an adopted channel's revoked commitment.

**Cause.** The mark of a current store was copied with the rest, and was ignored only until the first commit.

**Fix.** `move_in` leaves that mark behind. A proof that the store is old still travels with it.
