# A cheat's budget for haste is spent twice after a batch is divided, or a replica restarts

- State: fixed
- Harm: money
- Found by: the simulator, in 1 of 4,000 sieges (`--sieges --replay 103309` at 5ea9c13f)
- Test: `dividing_a_batch_does_not_give_its_budget_back` and `a_restart_before_the_last_block_does_not_give_the_budget_back` in `crates/claims/tests/chain/pins.rs`

**How it showed.** A batch paid 800,186 sat against a pin, which is [the whole budget](cheaters-pin-raises-penalty-fee.md). A block ignored it, and it was divided. In that instant two other penalties were insured for 82,584 and 239,611 sat, and all three confirmed.

**Cause.** The budget counted what each claim was last seen to pay in this replica's mempool. A trace of each plan showed 21,897 sat left before the division, and 792,727 after it, since the new parts had not been looked for. A restart forgot the same, and so did a replica whose node held the pin in our batch's place.

**Fix.** The budget counts transactions, from the record of what any replica has sent or seen on the cheat's outputs. Each counts once, at its highest fee, until one of its outputs is sent anew or is spent. A claim spends none of the budget while another has neither such a record nor been looked for.
