# A change of sweep address, or a restart, gives a channel's close a false total

- State: fixed
- Harm: wrong answer
- Found by: a review
- Test: `the_sums_of_a_cheat_outlast_a_change_of_sweep_address` in `crates/claims/tests/chain/stories.rs`

**How it showed.** A cheat was punished, and the sweep address was then changed. At pruning, all five replicas logged 0 sat swept and 0 in fees. After any restart, the fees of a forced close also lacked what its anchor's child had paid.

**Cause.** A transaction counted as ours if it paid the address in force, and an anchor's child only if that process had seen its block.

**Fix.** The witness says whose a transaction is, the anchor is looked up, and the node is asked for any fee that is missing. The total is stored in the [tombstone](../channel-stories.md), and one that is not known is left out.
