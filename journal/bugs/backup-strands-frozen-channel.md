# One replica's plain backup marked sound frozen channels as revoked, and their paid HTLCs were lost

- State: fixed
- Harm: money
- Found by: an independent tester of the core and the store
- Test: `a_backup_with_a_step_that_lost_to_a_close_stops_no_frozen_channel` in `crates/consensus/tests/protocol/writers/shares.rs`

**How it showed.** Steps lost their races with closes. Three machines rebooted in turn, and one was then restored from a backup. All five stopped bidding for nine closes, whose HTLCs expired. No release had this bug.

**Cause.** A frozen record keeps its tail. Its share was [kept](../kept-shares.md) only if the freeze came by a copy, so the backup took it for one that an image had forgotten.

**Fix.** A share is kept whenever its record is frozen short of the tail, by any change, and at each start. The model already had that rule.
