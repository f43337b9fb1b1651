# A peer that evicts a claim at the miners once in each block keeps it out for good

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_claim_that_is_evicted_at_the_miner_before_every_block_is_announced_between_blocks` in `crates/claims/tests/chain/resending.rs`, and `a_small_htlc_at_its_limit_is_announced_for_as_long_as_its_forward_can_be_saved` in `crates/claims/tests/chain/resending.rs`

**How it showed.** A siege lost an HTLC of 5,000,000 sat.

**Cause.** A claim was announced again only just after a block. Each announcement also cost 1%, so what a small claim held back ran out too soon.

**Fix.** A skipped claim is also announced 2, 4, 8 and more seconds after the block (`claims/src/broadcaster/echoes.rs`), for about 0.4% each time. A refused replacement of our own transaction adds 0.5% at first, and not a quarter.

**Cost.** A hidden pin can double a claim's fee.
