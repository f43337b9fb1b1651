# In a short fee wallet, a batch that went out under the going rate can keep its coins from the HTLCs that they could still win

- State: fixed
- Harm: money
- Found by: the developers
- Test: `a_batch_that_went_out_too_cheap_is_replaced_by_the_part_that_the_wallet_can_pay_for` in `crates/claims/tests/chain/last_blocks.rs`

**How it showed.** After an outage, at a flat 50 sat/vB, a claim of 13 HTLCs went out at 47 sat/vB with the only three free coins. The ledger then reserved for twelve of them, 5,788,224 sat. No block took any, and all expired beside 122,560 sat. With 1% more in the wallet, all 13 are won.

**Cause, from a trace of a like scene.** The coins of a divided batch stay with the part that has its first input (`is_heir` in `broadcaster/attempts.rs`), but the richest part is the one that replaces it (`replaces_batch`). Here the first was the thirteenth HTLC, which took the old fee for its own and rested.

**Fix.** The coins go to the part that replaces the batch: one that is funded, and of those the richest.
