# Late closes with no HTLC emptied the fee wallet ahead of an HTLC that was over 18 blocks off

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `late_closes_without_htlcs_do_not_spend_what_a_later_htlc_needs` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** Two coins had to pay for 40 idle closes and one HTLC of 5,000,000 sat. The closes spent them 28 blocks before its expiry, and the peer took it.

**Cause.** The fix for late closes with far HTLCs had every late close give way only to HTLCs that are due soon. That shares out one block's coins, but not the money.

**Fix.** A late close with no HTLC gives way to every claim that has one.

**Cost.** While such a claim waits and coins are short, a late idle close also goes behind the closes whose deadlines come before that claim's.

**Since 0.5.0.** [The ledger](../fee-wallet-ledger.md) has taken the place of this fix, and passes the same test.
