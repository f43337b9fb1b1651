# An LDK node on an old backup can refund a forward that it has paid, once the paying channel is pruned

- State: open
- Harm: money
- Found by: the upgrade and the last fixes
- Test: `a_backup_from_the_middle_of_a_forward_refunds_nothing` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The backup was taken after we had signed a forward of 2,000,000 sat, and before the next peer answered. That peer was paid, and its channel took later payments and was pruned. The node then started from the backup, and refunded the payer. By reading, a backup from just before the forward does the same.

**Cause.** For a pruned channel the guard contests only the HTLCs in our own commitment, and one that we offer enters the peer's first (`ldk/src/resume.rs`).

**Tried.** Contesting those of our own commitment mended the case of a later backup. A store that has a record of a pruned channel could forbid refunds of every hash that is known to be paid.
