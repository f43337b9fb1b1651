# An LDK node that had just started on whole images could sign an adopted channel's revoked commitment inside the wait for a proof

- State: fixed
- Harm: revoked state
- Found by: a run of CI
- Test: `a_replica_that_serves_before_its_first_pong_ends_no_wait` in `crates/writer/src/tidings.rs`

**How it showed.** `an_adopted_channel_waits_for_its_peers_proof` failed once, on a busy machine.

**Cause.** By reading: an answer to the takeover shows that a replica serves, and until its first pong the writer took its wait to be over.

**Fix.** The wait lasts until a pong says that it is over.
