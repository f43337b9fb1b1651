# A full replica never copied the frees that would have given it room

- State: fixed
- Harm: stops
- Found by: an independent tester of the store, by reading
- Test: `a_full_replica_copies_the_frees_that_it_missed_and_the_rest_once_it_has_room` in `crates/consensus/tests/protocol/disks.rs`, `after_a_blackout_a_full_disk_copies_a_few_small_values` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** A replica that was away while values were freed, and came back full, kept them all. After a blackout, a full replica that lacked five values of any size did not rejoin.

**Cause.** A full replica copied nothing from its peers, and its rejoin counted each value as one of the largest size.

**Fix.** It follows its peers' changes for frees alone, and the rejoin counts each value by its length.
