# With no estimates and no block rates, a pin in the first block made a penalty miss its third

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges
- Test: `a_blind_penalty_that_a_pin_kept_out_of_its_first_block_is_in_its_third` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** In one siege of 800, blocks asked 50 sat/vB, and the penalty on a revoked HTLC of 1,000,000 sat bid 48 in its third block.

**Cause.** A blind penalty takes two steps of 24 times to get from the floor to its reach. They were counted from its first bid, which the pin had put off by a block.

**Fix.** They are counted from the cheat.
