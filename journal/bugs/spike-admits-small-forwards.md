# Forwards that are not worth their claim in a fee spike are admitted without limit, and can outgrow the fee wallet when fees fall

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for forwards
- Test: `forwards_in_a_spike_are_made_only_as_far_as_the_wallet_can_claim_them_after_it` in `crates/claims/tests/chain/forwards/wallet.rs`

**How it showed.** At 600 sat/vB, a wallet of 2,000,000 sat admitted 600 forwards of 100,000 sat. Fees fell to 50, and 550 were unclaimed at their expiry.

**Cause.** An HTLC that is worth less than its claim at the going rate counts for nothing.

**Fix.** It too counts at the highest rate at which it is worth claiming (`claims/src/resolver/cover.rs`, `quorum/src/outlook.rs`).

**Cost.** In a spike, the wallet must hold about twice the amount of each such forward.
