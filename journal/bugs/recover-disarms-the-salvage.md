# `recover` empties the fee wallet under salvaging replicas that still guard an HTLC, which is then lost

- State: open
- Harm: money
- Found by: a tester of the operator's tools
- Test: `faults/tests/open/test_recover_disarms_the_salvage.py`

**How it showed.** Our mined commitment had a forwarded HTLC of 1,000,000 sat. `recover` took all 130 coins. The payee then revealed the preimage, the replicas could not pay, and the payer timed it out. It takes the runbook's own cases: replicas left salvaging, with an old backup or `--leave-open`. Nobody refills the wallet.

**Cause.** It asks only for `claims_pending` (crates/quorumwatch/src/commands/recover/wallet.rs), which omits received HTLCs without a preimage (crates/claims/src/resolver/case.rs), and open channels.

**Left to try.** Keep the reserve while any replica or record has a pending HTLC, as `withdraw` does. `--store --leave-open` has the same hole (rescue.rs; seen once).
