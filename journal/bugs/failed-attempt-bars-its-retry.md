# A payment's retry was declined if its failed attempt was the last HTLC of a channel that had since closed

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `an_attempt_that_had_ended_before_its_channel_closed_bars_no_retry` in `crates/claims/tests/chain/outcomes.rs`

**How it showed.** A forward from an open channel was refused as `IncomingClosed`, 21 blocks after a close with no HTLC.

**Cause.** A closed channel's hashes included those of the peer's previous commitment, whose revocation had come as a fact.

**Fix.** Only unrevoked commitments count. A received HTLC leaves ours last, so none that is live is missed.
