# A close that has waited for a proof once waits another minute after a second blackout, which can cost an HTLC in its last blocks

- State: open
- Harm: money
- Found by: a tester of the fixes
- Test: `a_close_that_has_outlasted_one_wait_goes_on_through_a_second_blackout` in `crates/claims/tests/chain/spent_in_a_blackout.rs`

**How it showed.** An unordered close was frozen and sent after one blackout, and a second came before it was mined. The HTLC's last blocks fell into the next minute, in which nothing was bid up, and 2,000,000 sat expired. Release 0.5.0 does not wait.

**Cause.** It is a regression of [the freeze of a spent channel](spent-channel-takes-steps.md). That holds our commitment by the stored fact that its close was held, and the fact does not say whether the freeze came during a wait or after one.

**Left to try.** Nothing was tried. A fact of its own for a freeze during the wait would tell them apart, and needs the model and a form for replicas of 0.5.0. The fix stays, since its bug took only one blackout.
