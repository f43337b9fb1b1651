# A mass close gives way to a penalty's first bid, but not to its higher ones

- State: fixed
- Harm: late penalty
- Found by: a review
- Test: `a_mass_close_gives_way_to_a_penaltys_higher_bid` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** After a rise in fees, a replica signed and sent 80 closes while its penalty's replacement was on the way. On [few cores](../mass-cheat-work.md), that later bid decides whether a penalty is in time.

**Cause.** Due closes and penalties run on threads of the same priority, and closes paused only for a penalty that had never been offered.

**Fix.** A queue of over 32 claims also pauses while this replica owes a penalty its next bid. An eviction or a failed attempt does not count, so neither can make the pause last.

**Cost.** After each block that leaves a penalty pending, its sender's closes wait for one survey, and for a round and a broadcast if the bid rises.
