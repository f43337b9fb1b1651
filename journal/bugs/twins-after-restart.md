# After a replica's restart, a payer can close a channel with HTLCs whose preimage we know

- State: open
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `test_twins_close_no_channel_when_a_replica_restarts` in `faults/tests/test_admission_deadlines.py`

**How it showed.** Each HTLC was failed within 0.2 s. One replica restarted, and 10 s later the channel was closing.

**Cause.** That an HTLC came after its preimage is kept only in memory (`quorum/src/replica/hashes.rs`).

**Tried.** Nothing yet.
