# Dust left from old cheats switched off every later penalty's third-block bid

- State: fixed
- Harm: late penalty
- Found by: a tester who followed up others' leads
- Test: `dust_of_old_cheats_does_not_cost_a_penalty_its_insurance` in `crates/claims/tests/chain/crowds.rs`

**How it showed.** 200 blocks after two cheats had left 1,000 tiny HTLCs, a penalty bid 17, 37 and 82 sat/vB against 18, 40 and 90.

**Cause.** Every pending penalty counted towards the weight beyond which none is insured.

**Fix.** Only a claim that can get into a block takes room, there and in every backlog (`room_taken` in `claims/src/plan/bids.rs`). One that is not worth the going rate, is outbid for good or has nothing to spend takes none.

**Cost.** None.
