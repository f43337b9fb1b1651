# A close that had waited for a proof once waited another minute after a second blackout, which could cost an HTLC in its last blocks

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_close_that_has_outlasted_one_wait_goes_on_through_a_second_blackout` in `crates/claims/tests/chain/spent_in_a_blackout.rs`

**How it showed.** An unordered close was frozen and sent after one blackout, and a second came before it was mined. The HTLC's last blocks fell into the next minute, in which nothing was bid up, and 2,000,000 sat expired. Release 0.5.0 does not wait.

**Cause.** It is a regression of [the freeze of a spent channel](spent-channel-takes-steps.md). That holds our commitment by the stored fact that its close was held, and the fact does not say whether the freeze came during a wait or after one.

**Fix.** A store notes each held close that is frozen once its own wait is over, which is when our commitment may go out. No later wait holds that. A note of the freezes during a wait would have done as well for new stores, but would have released the closes that a store of 0.6.0 still holds.
