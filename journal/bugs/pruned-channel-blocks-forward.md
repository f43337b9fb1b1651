# A pruned channel's hashes still block forwards

- State: open
- Harm: minor
- Found by: the core protocol
- Test: `test_a_pruned_channel_blocks_no_forward` in `faults/tests/test_admission_forwards.py`

**How it showed.** A payer tried the same invoice through an open channel, and was refused as `IncomingClosed` until the gateway restarted.

**Cause.** The writer drops closed channels' hashes only once it holds over 64 pruned ones (`quorum/src/writer/outlooks.rs`).

**Tried.** Nothing yet.
