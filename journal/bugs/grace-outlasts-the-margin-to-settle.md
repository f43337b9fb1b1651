# A payment that `may_settle` allowed was lost if two blocks came within its grace

- State: fixed
- Harm: money
- Found by: a tester
- Test: `a_payment_that_may_be_settled_is_won_though_blocks_use_up_its_grace` in `crates/claims/tests/chain/outcomes.rs`

**How it showed.** With three blocks left, `may_settle` allowed 900,000 sat. Two blocks came within 10 s, the commitment confirmed at the expiry, and the payer took the HTLC back.

**Cause.** The writer had its own count of the blocks that a defence takes, and left out the two of the grace.

**Fix.** Both read `crates/policy/src/margins.rs`, and a payment needs five blocks. A shorter grace would let any payer close a channel.

**Cost.** A payment with three or four blocks left is declined.
