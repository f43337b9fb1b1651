# After a blackout, the failed HTLCs of a channel that its peer has closed are told up to a minute late

- State: open
- Harm: minor
- Found by: a tester of the fixes
- Test: `its_failures_are_told_as_soon_as_that_wait_is_over` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** With quick blocks, `HtlcFailed` came 5 blocks late, and once 10. Release 0.5.0 tells it at once. The [read says that the chain is unknown](spent-channel-takes-steps.md) meanwhile.

**Cause.** Outcomes are worked out from the frozen state, and the wait for a proof holds that freeze.

**Left to try.** Freeze a spent channel at once, and hold only our commitment, which a reorg would call for. No code was tried. On whole images that freeze is a fork, and its failures would rest on an old state, so it needs the model first.
