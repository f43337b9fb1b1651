# Forwards with different expiries that came in one update could outgrow the fee wallet below 75 sat/vB

- State: fixed
- Harm: money
- Found by: a developer, while mending `spread-expiries-outgrow-wallet`
- Test: `forwards_in_one_update_count_for_a_transaction_at_each_expiry` in `crates/claims/tests/chain/forwards/costs.rs`

**How it showed.** Five coins admitted 50 forwards in one update, each with an expiry of its own. At 75 sat/vB they pay for about 43.

**Cause.** The replicas [count a transaction for each expiry](spread-expiries-outgrow-wallet.md), but until their next measure the writer went by amounts alone.

**Fix.** The writer counts them too (`quorum/src/outlook.rs`). It and the replicas also tell sizes apart, as the claims do (`channel/src/batching.rs`).
The LDK connector cannot see onward expiries beforehand, so it counts a transaction for each HTLC, which is never less than the writer does.

**Cost.** Up to 50 sat/vB, the LDK connector asks about 28,000 sat of the wallet for each HTLC of a burst, where it asked 20,000.
