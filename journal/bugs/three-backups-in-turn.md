# Three restores, one at a time, could mark a frozen channel's true commitment as revoked

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `three_backups_in_turn_do_not_take_a_step_that_lost_to_a_close_for_saved` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** A step lost a race with a close, and stayed on all five as a tail. After a round of reboots, three replicas were restored in turn. The close, with an HTLC of 3,000,000 sat, was then never raised. No release had this bug.

**Cause.** [Three stores that bring one tail](old-backup-strands-channel.md) show that it was saved, but not if they only copied it.

**Fix.** A tail beside a certificate is never brought, since the freeze shows that it was not saved. A tail that a veto has outranked is gone from every store that has the veto.
