# A close that was sent again before the Bitcoin nodes were back lost its blocks, and overpaid

- State: fixed
- Harm: money
- Found by: an independent tester of the core protocol
- Test: `a_second_order_while_no_height_is_known_gets_its_own_blocks_and_no_fewer` in `crates/consensus/tests/protocol/closing.rs`

**How it showed.** Five closes with over 140 blocks left paid 1,685,770 sat at once, where 139,445 were bid without the repeat.

**Cause.** With no height known, an order for a channel whose seal had a deadline was counted from height 0, so that it could hasten the close.

**Fix.** Such an order is undated like any other, and the seal keeps its deadline. The replica that took it counts its blocks once a height is known, and seals again if that is earlier.

**Cost.** If that replica restarts before then, the close keeps the earlier order's deadline until the order is sent again.
