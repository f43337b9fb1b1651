# After a late verdict, a plainly started LDK node closed a healthy adopted channel for an HTLC that it had collected long before

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_late_verdict_closes_no_channel_for_an_htlc_that_was_collected` in `crates/ldk/tests/node/waiting_forwards.rs`

**How it showed.** An incoming HTLC was pending at the backup, and was collected after the start. Then the cluster's verdict on another channel came late. The next payment over the adopted channel was refused as a refund.

**Cause.** A plain run did not follow an adopted channel's commitments while nothing was contested, so it compared with the HTLCs of the start. This was a regression of the fix of `ldk-late-verdict-doubts-nothing` (c56f49f).

**Fix.** Every run follows them.
