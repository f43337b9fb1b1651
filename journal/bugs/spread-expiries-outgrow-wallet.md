# Forwards with different expiries outgrew the fee wallet below 75 sat/vB

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `forwards_count_for_a_transaction_at_each_expiry` in `crates/claims/tests/chain/forwards/costs.rs`

**How it showed.** Five coins admitted 50 forwards onto one channel, each expiring a block after the last. At 74 sat/vB the wallet was empty after 46 timeouts, and the peer took four.

**Cause.** Each counted as a part of one batch, but timeouts share a transaction only with those of the same expiry.

**Fix.** Each further expiry counts for a transaction of its own (`claims/src/resolver/cover.rs`). Forwards that come in one update [count likewise](burst-of-expiries-outgrows-wallet.md).

**Cost.** A wallet admits about a third fewer such forwards.
