# A close that is ordered while no Bitcoin node answers loses the blocks of that outage

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `an_order_is_not_counted_from_a_height_that_no_replica_stands_by_any_more` in `crates/consensus/tests/protocol/closing.rs`

**How it showed.** All Bitcoin nodes were away for 60 blocks. Five closes that were then ordered within 50 blocks were late from the start, and bid 1,191,730 sat where 140,400 would do.

**Cause.** With no height reported, an order was counted from the last one known, however old.

**Fix.** It is sealed with its number of blocks, as after a restart, and counted from the first height that a replica learns.
