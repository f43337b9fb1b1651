# An overdue cooperative close is called a theft after the sweep address changes

- State: fixed
- Harm: minor
- Found by: an independent tester of claims on chain
- Test: `an_overdue_cooperative_close_to_an_earlier_sweep_address_is_no_theft_either` in `crates/claims/tests/chain/closes.rs`

**How it showed.** A cooperative close passed its deadline and then confirmed. After a change of the sweep address, replicas said that it matched no known state, for which the operator is told to treat the seed as leaked.

**Cause.** A close to another address was recognised only while the seal said cooperative, and forcing an overdue close erases that.

**Fix.** The seal's deadline tells the rest: a freeze that a spend causes is due 12 blocks after it, so a deadline within 6 shows that we were closing already. Such a spend, if it has the amounts of a cooperative close, gets the alarm about an address that is not the sweep address.

**Cost.** A thief who spends a channel that is being force-closed, with exactly those amounts, gets that alarm too, which still has the operator check the address. A close that an order has forced can still raise the false alarm, which is `forced-cooperative-close-called-theft`.
