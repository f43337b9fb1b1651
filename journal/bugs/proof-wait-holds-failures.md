# After a blackout, the failed HTLCs of a channel that its peer had closed were told up to a minute late

- State: fixed
- Harm: minor
- Found by: a tester of the fixes
- Test: `its_failures_are_told_during_that_wait` in `crates/claims/tests/chain/spent_in_a_blackout.rs`

**How it showed.** With quick blocks, `HtlcFailed` came 5 blocks late, and once 10. Release 0.5.0 tells it at once.

**Cause.** Outcomes are worked out from the frozen state, and the wait for a proof held that freeze.

**Fix.** [Such a channel is frozen at once](spent-channel-takes-steps.md), also if the blackout cut its freeze short.
