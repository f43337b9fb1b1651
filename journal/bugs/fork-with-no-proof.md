# With no proof of a loss, putting the newer stores back dropped a saved step, and a revoked commitment was published

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes for restores
- Test: `two_histories_of_one_length_meet_though_no_proof_ever_comes` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Five backups lacked one commitment of the peer's, which no secret proves. One step was saved on them, and released a secret. The operator put the newer stores back one at a time, and a close had the revoked commitment mined.

**Cause.** Only a setback made a record's summary cover its digest. Without one, two histories of one length compared equal, and were never copied.

**Fix.** Every summary now holds 32 bits of the saved state's digest, in half of the field that held a hash of the facts. Two that differ at one count are copied, and the channel is marked as forked. A tail whose receipt was lost still gives way unnoticed if no proof comes, since it looks like any update that was never saved.

**Cost.** During a rolling upgrade, a replica of 0.3.0 takes those bits for facts that it lacks. It asks for each record that changes, and gets nothing. If its disk is full too, it may not rejoin until it is upgraded.
