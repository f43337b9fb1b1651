# An LDK recovery refunded a forward that was in the next peer's commitment, if the node had ended before it read that peer's answer

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_guarded_peer_with_a_commitment_that_the_backup_lacks_does_not_vouch` in `crates/ldk/tests/node/waiting_forwards.rs`, `an_adopted_peer_with_a_commitment_that_the_backup_lacks_does_not_vouch` in `crates/ldk/tests/node/waiting_forwards.rs`

**How it showed.** An HTLC was waiting in the backup. The node signed it onward and ended. After the restore the next peer's greeting ended the doubt of their channel, and the payer was refunded, though that peer could claim on chain.

**Cause.** A greeting was judged by our commitment alone, and the node had revoked none since the backup.

**Fix.** A peer that has a commitment of its own which the node lacks ends no doubt.
