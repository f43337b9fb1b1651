# A node's high floor still sets every fee where few other nodes have an estimate

- State: open
- Harm: money
- Found by: the fixes to fees
- Test: `test_a_high_floor_sets_no_fee_where_its_node_has_the_only_estimate` in `faults/tests/test_chain_fees.py`

**How it showed.** Blocks asked 2 sat/vB, one floor was 400, and the other four nodes had no estimate. Ten closes paid 1,997,526 sat, where 7,820 would do. Two such floors with two replicas down do the same.

**Cause.** A node's estimate includes its floor, so the floor is compared with itself, and it also lifts the block's rate from which a leap is measured (`claims/src/resolver/market.rs`).

**Tried.** Nothing yet. The leap should be measured without the node's own floor.
