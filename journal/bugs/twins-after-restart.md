# After a replica's restart, a payer can close a channel with HTLCs whose preimage we know

- State: fixed
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `test_twins_close_no_channel_when_a_replica_restarts` in `testing/faults/tests/test_admission_deadlines.py`, and `two_replicas_that_restart_close_nothing_for_an_htlc_that_three_saw_come_late` in `crates/claims/tests/chain/payers.rs`

**How it showed.** Each HTLC was failed within 0.2 s. One replica restarted, and 10 s later the channel was closing.

**Cause.** That an HTLC came after its preimage is kept only in memory (`consensus/src/serve/hashes.rs`).

**Fix.** An HTLC that three replicas saw come late sets no deadline on the others either ([how](second-saving-missed.md)).

A replica that starts first listens for a second. Without that, the test still failed 4 of 8 runs: in a cluster that had only just started, a stored HTLC has no grace.

**Cost.** That second. With fewer than three that have run since the HTLC came, it counts, since it may be owed. So a payer who keeps up twins through a rolling restart can still close its own channel.
