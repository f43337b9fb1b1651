# A block of our claims to an earlier sweep address passed for the market

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_block_of_our_claims_to_an_earlier_sweep_address_is_not_the_market` in `crates/claims/tests/chain/own_blocks.rs`

**How it showed.** Claims on 10,400 HTLCs waited in the mempool while the sweep address changed, and then filled a block. The going rate became our own bid of 26 sat/vB, in a market of 5.

**Cause.** A sweep counted as ours only if it paid the address in force, or was a penalty.

**Fix.** It is ours if each input's witness takes a path that only we can sign for (`claims/src/tracker/parts.rs`).

**Left.** A replica that starts reads the last three blocks before it knows their closes, and still goes by the address there. It errs only after a change of address, and until a later block has room. Going by the witness alone would let anyone's sweeps hide a rise.
