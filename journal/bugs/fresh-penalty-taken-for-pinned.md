# A penalty that is sent just before a block is divided as if it were pinned, and can miss its third block

- State: fixed
- Harm: late penalty
- Found by: the five-node replay of a mass cheat
- Test: `a_penalty_that_is_still_on_its_way_to_the_miner_is_not_taken_for_pinned` in `crates/claims/tests/chain/relay.rs`

**How it showed.** Penalties that left under 300 ms before the second block were late.

**Cause.** That block took less than they paid. The first part then replaced the whole at the miner, and the other parts came too late.

**Fix.** A block says nothing of a penalty that was first sent in the 15 s before it, and in the later half of the time since the block before.
