# A node's high floor still sets every fee where few other nodes have an estimate

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes to fees
- Test: `test_a_high_floor_sets_no_fee_where_its_node_has_the_only_estimate` in `testing/faults/tests/test_chain_fees.py`, and `two_high_floors_among_three_set_no_fee` and `a_high_floor_sets_no_fee_where_no_node_has_an_estimate` in `crates/claims/tests/chain/rates.rs`

**How it showed.** Blocks asked 2 sat/vB, one floor was 400, and the other four nodes had no estimate. Ten closes paid 1,997,526 sat, where 7,820 would do. Two such floors with two replicas down do the same.

**Cause.** A node's estimate includes its floor, so the floor is compared with itself, and it also lifts the block's rate from which a leap is measured (`claims/src/plan/market.rs`).

**Fix.** Replicas tell each other their floors. One that is over twice both the last block's rate and the floor that three nodes reach is no evidence, nor is an estimate that only repeats it. A leap is measured, and a missing estimate replaced, without the node's own floor. Leaving an estimate out never raises the median: siege 511023256 showed that it could leave a wild one alone.

**Cost.** A second small message with each heartbeat while a floor is over 1 sat/vB. Release 0.3.0 ignores it. With three replicas up, a real jump that only two floors show is followed from the next block. A claim in its last block believes them at once, since a tester showed it late otherwise.
