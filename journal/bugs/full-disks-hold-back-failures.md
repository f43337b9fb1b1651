# While all five disks were full, no failed HTLC and no final close was told

- State: fixed
- Harm: stops
- Found by: an independent tester of clients' requests
- Test: `five_full_replicas_tell_of_a_failed_htlc_unless_they_have_missed_something` in `crates/consensus/tests/protocol/full_replicas.rs`

**How it showed.** The cluster took an expired HTLC back. 31 blocks later there was no `HtlcFailed`, and a read said that the chain was unknown.

**Cause.** A failure waits until the replica is level with its peers, since it may have missed a preimage. A full disk does not catch up, so it never learned that it was.

**Fix.** It already lists its peers' changes, to find freed values. It now counts as level if those show nothing of a channel that it lacks.
