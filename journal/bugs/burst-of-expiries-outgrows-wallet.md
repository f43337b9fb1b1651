# Forwards with different expiries that come in one update can outgrow the fee wallet below 75 sat/vB

- State: open
- Harm: money
- Found by: a developer, while mending `spread-expiries-outgrow-wallet`
- Test: `forwards_in_one_update_count_for_a_transaction_at_each_expiry` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** Five coins admitted 50 forwards in one update, each with an expiry of its own. At 75 sat/vB they pay for about 43.

**Cause.** The replicas [count a transaction for each expiry](spread-expiries-outgrow-wallet.md), but until their next measure the writer goes by amounts alone.

**Tried.** No change. The LDK connector shares that sum, and would have to count expiries too, or it would accept forwards that the writer then declines.
