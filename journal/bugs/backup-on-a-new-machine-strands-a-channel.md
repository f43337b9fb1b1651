# A plain backup on a spare machine passed for an image, and a sound channel could not close

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `an_unsaved_step_stops_no_close_unless_an_image_served_and_three_may_have_forgotten` in `crates/consensus/tests/protocol/writers/shares.rs`

**How it showed.** A replica died with an unsaved step, and a spare with no witness ran on its backup. Two peers rebooted and the first machine returned. The channel was left to its peer, and an HTLC expired. No release had this bug.

**Cause.** An unwitnessed store knows that it is lost, yet took its incarnation as a whole one does. So the real disk [orphaned](../kept-shares.md#orphaned-shares) its share.

**Fix.** It inherits nothing unless it is attested.

**Cost.** None.
