# `recover` empties the fee wallet under salvaging replicas that still guard an HTLC, which is then lost

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_disarms_the_salvage.py`

**How it showed.** Our mined commitment had a forwarded HTLC of 1,000,000 sat. `recover` took all 130 coins. The payee then revealed the preimage, the replicas could not pay, and the payer timed it out. It takes the runbook's own cases: replicas left salvaging, with an old backup or `--leave-open`. Nobody refills the wallet.

**Cause.** It asks only for `claims_pending` (crates/quorumwatch/src/commands/recover/wallet.rs), which omits received HTLCs without a preimage (crates/claims/src/resolver/case.rs), and open channels.

**Fix.** Each replica says by [one rule](../recover.md#when-it-is-finished) whether it is finished, and the wallet stays until every one that has a channel is. `recover` holds its own records to the same rule.

**Cost.** The wallet stays until 144 blocks after the last expiry on an open channel, and while a replica of 0.5.0 runs with channels.
