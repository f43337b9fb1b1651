# The gateway's read of a pruned channel shows none of its failures

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_pruned_channel_shows_the_part_that_was_taken_back_beside_the_preimage_of_another` in `crates/gateway/src/replies.rs`

**How it showed.** One part of a payment timed out on chain, and the peer claimed a later one. After the pruning, a read showed only the preimage, as if both were paid.

**Cause.** The gateway took failures only from its question about the chain, which it does not ask for a pruned channel.

**Fix.** It also shows those that the tombstone keeps.
