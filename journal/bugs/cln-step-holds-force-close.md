# On full disks, one waiting step held a Core Lightning channel's force close, and after a restart every channel's

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_waiting_step_holds_no_close`, `nor_another_channels_after_a_restart` and `nor_does_an_opening_that_a_crash_has_cut_short` in `crates/cln/tests/scripted/full_disks.rs`

**How it showed.** A peer sent one more payment after the disks had filled. The node's close never reached the cluster, and a settled HTLC of 1,000,000 sat expired.

**Cause.** The step was sent again for ever with the channel's turn, which the close needs. A start waited for the same step. [LDK had this too](ldk-step-holds-force-close.md).

**Fix.** A refusal for full disks is final once a close or the start waits for the call. A cooperative close gives way to a forced one as well, which has no test.

**Cost.** The close can then be one commitment behind the node's own, as when the node is down.
