# A cheater's other unspent HTLCs hold back part of the budget against a pin, so a cheaper pin can hold up the penalty on an HTLC

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `htlcs_that_wait_for_lower_fees_leave_the_whole_allowance_against_a_pin` in `crates/claims/tests/chain/pins.rs`

**How it showed.** Beside 400 HTLCs that were not worth their fee, a pin of 0.7% of the channel held an HTLC of 9,000,000 sat. No money is lost: we take the pin's output if it is mined.

**Cause.** Each HTLC that outlasts the first block keeps a share of the 0.8%, in case it is pinned later.

**Tried.** [The shares](small-htlcs-thin-out-pin-budget.md) now leave every HTLC at least 0.4% of its value, and 1% after 144 blocks. Giving each pin all that is left needs a record of what was paid against the others. The chain does not tell that from the going rate, and a count in memory lets a restart spend it twice.

**Fix.** A cheat has one budget, less what its penalties have paid beyond twice the going rate, in blocks or in the mempool. The cheapest pins get it first.
