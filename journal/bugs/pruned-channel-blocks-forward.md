# A pruned channel's hashes still block forwards

- State: fixed
- Harm: minor
- Found by: an independent tester of the core protocol
- Test: `test_a_pruned_channel_blocks_no_forward` in `testing/faults/tests/test_admission_forwards.py`

**How it showed.** A payer tried the same invoice through an open channel, and was refused as `IncomingClosed` until the gateway restarted.

**Cause.** The writer dropped closed channels' hashes only once it held over 64 pruned ones, and never those that a dead replica had listed.

**Fix.** It reads a replica's list again whenever a channel has left it, at most once a second. A list that is 10 s older than another replica's current one no longer counts.
