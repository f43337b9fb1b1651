# `ledger` counted the sweep address's own change as swept again

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `the_sweep_address_gains_nothing_by_its_own_change` in `crates/quorumwatch/src/commands/ledger/entries.rs`

**How it showed.** After a top-up of the fee wallet out of a sweep of 3,999,756 sat, the total was 7,498,512.

**Cause.** Every output to that address was a payout, whatever the inputs.

**Fix.** A receipt is what the address gains by the transaction. That costs one more request for each block with a receipt.
