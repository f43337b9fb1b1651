# A claim by preimage that had lost its coin to another seemed pinned, and waited for a split in its last block

- State: fixed
- Harm: money
- Found by: the insured sieges
- Test: `a_claim_by_preimage_whose_coin_was_taken_is_not_given_up_as_pinned_in_its_last_block` in `crates/claims/tests/chain/insured.rs`

**How it showed.** After an outage, 1,146,305 sat were claimed one block after their expiry. In their last block a free coin of 269,285 sat went into a split.

**Cause.** Three blocks had left the claim out although it had offered enough, by reading because more urgent claims took its coin. It then counted as pinned, and a pinned claim is dealt no coin for its last chance.

**Fix.** A claim by preimage in its last chance never counts as pinned, since the peer cannot spend its HTLC yet.
