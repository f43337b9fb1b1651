# An LDK node on an old backup can refund a forward that it has paid, once the paying channel is pruned

- State: fixed
- Harm: money
- Found by: the upgrade and the last fixes
- Test: `a_backup_from_the_middle_of_a_forward_refunds_nothing` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The backup was taken after we had signed a forward of 2,000,000 sat, and before the next peer answered. That peer was paid, and its channel took later payments and was pruned. The node then started from the backup, and refunded the payer. By reading, a backup from just before the forward does the same.

**Cause.** For a pruned channel the guard contests only the HTLCs in our own commitment, and one that we offer enters the peer's first (`ldk/src/startup/resume.rs`).

**Fix.** After any start from a store that may be a backup, the guard refunds no incoming HTLC whose preimage the cluster had then, unless an open channel still offered it (`ldk/src/losses/earned.rs`). That needs no record of the paying channel. The rule names the HTLC and its channel, and not the hash, so a payer cannot close channels by sending that hash again.

**Cost.** A node with a store of its own closes a channel if it restarts just before it would rightly refund such an HTLC, as when one part of a payment was paid and another failed. The cluster then collects that HTLC.
