# One old backup, put back after all five machines had rebooted, could leave a channel unusable and unclosable

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `two_old_stores_with_a_tail_that_was_never_saved_change_nothing` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** One replica's backup held a commitment of ours that was never saved. After a round of reboots it was restored beside four current stores. All five marked the channel as forked, and an HTLC of 2,000,000 sat expired unclaimed. No release had this bug.

**Cause.** [The fix for a returning store's last update](last-update-gives-way.md) took one store's tail for saved. That traded a fault which is not covered for one which is.

**Fix.** It takes three stores that bring the same tail, which is more old disks than the covered faults have.
