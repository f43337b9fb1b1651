# A change of sweep address hides a withdrawal that is waiting

- State: fixed
- Harm: minor
- Found by: a developer, by reading
- Test: `a_withdrawal_to_an_earlier_sweep_address_is_still_one` in `crates/claims/tests/chain/withdrawals.rs`

**How it showed.** After the change, a withdrawal in the mempool passed for a claim, so it could not be raised, and its coins were not known to be leaving.

**Cause.** A withdrawal was told by paying the address in force.

**Fix.** It is told by spending only fee coins, and returning nothing to the wallet.
