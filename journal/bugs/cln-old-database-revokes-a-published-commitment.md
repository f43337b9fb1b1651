# A Core Lightning database from before an unguarded channel's forced close can revoke the commitment that was published

- State: fixed
- Harm: revoked state
- Found by: a developer, by reading
- Test: `no_history_has_a_commitment_both_signed_and_revoked` in `crates/cln/tests/scripted/revoked.rs`

**How it shows.** The node closes by force, and is restored from a database of just before. While the commitment is unconfirmed, the peer resumes the channel and has it revoked. A stock node does the same.

**Cause.** The journal kept a revoked commitment from being signed, and not a signed one from being revoked.

**Fix.** It notes both before the stock signer is asked, and allows only the first. The test plays every order of three such requests on three commitments, with and without a crash between any two.

**Cost.** One flush for each close of an unguarded channel. A node that has forgotten its close hangs up on that peer until the channel is closed again, and logs why.
