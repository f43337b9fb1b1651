# Closes without HTLCs can empty the fee wallet ahead of a pending HTLC, which is then lost

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `idle_closes_leave_the_wallet_enough_for_a_pending_htlc` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** Blocks asked 30 sat/vB, and the wallet had two coins. A forward of 2,000,000 sat was admitted, and the operator then closed 40 idle channels. The wallet was empty when the HTLC fell due, and its silent payer took it back. The alarm for fee coins showed.

**Cause.** [Idle closes give way](late-idle-closes-drain-wallet.md) only once they are late, and only to claims that are pending. Nothing holds back the sum that admission counted on.

**Fix.** [The ledger](../fee-wallet-ledger.md) reserves the HTLC's cost, and closes without HTLCs have only the surplus. Admission keeps room for the promised closes, so a peer's HTLCs cannot take that from them.
