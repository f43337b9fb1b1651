# An LDK node panicked, and at every later start, if a close began in an outage in which the channel's funding confirmed

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_close_outlasts_an_outage_in_which_its_funding_confirms` in `crates/ldk/tests/node/openings.rs`

**How it showed.** With `commit_upfront_shutdown_pubkey` off, the node aborted as the cluster came back, and so did every start.

**Cause.** The shutdown script is a monitor update, which stayed in flight through the outage. LDK asserts that a channel which it funds has none in flight as it reaches its depth.

**Fix.** That update is reported as complete at once if it is the channel's first. It still goes into the next commit, for which the `shutdown` and the closing signature wait by themselves. A start [collects finished writes](ldk-confirmed-funding-stops-every-start.md) before any block.

**Left.** The block can still come in the moment before LDK collects that report, as with any asynchronous store. And a manager that 0.7.0 saved after the block, behind an earlier commit, has LDK's fatal flag in it, which no call clears.
