# After a reorg inside a mass close, our own closes outbid our penalties

- State: fixed
- Harm: late penalty
- Found by: a tester of the chain logic
- Test: `a_penalty_outbids_closes_that_climb_after_a_reorg` in `crates/claims/tests/chain/reorgs.rs`

**How it showed.** Penalties offered 123 sat/vB for their third block, which 2,182 of our closes filled at 208.

**Cause.** A claim that had waited three blocks and been skipped once counted only at its opening rate, just when it climbed.

**Fix.** Each less urgent claim counts at the most that it bids now or that miners may have for it (`Behind` in `claims/src/plan/bids.rs`).

**Cost.** Pinned claims that fill most of a block raise the bids of more urgent ones.
