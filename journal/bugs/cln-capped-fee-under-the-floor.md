# A Core Lightning channel that is opened while mempools ask over 25 sat/vB hangs at its first payment, and closes

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `the_cap_lowers_no_rate_to_under_the_floor` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** With a floor of 30 sat/vB, the peer refused `update_fee` at each reconnect.

**Cause.** The channel opens at the node's rate, which the connector then lowers to a fixed cap.

**Fix.** The cap is [what the fee limit allows](../fee-share.md#a-rate-that-follows-a-spike) with every slot taken: 68 sat/vB with the ten that `setup` now prints, and 42 with 30. It never lowers a channel's rate. One that opens higher offers fewer HTLCs of its own instead.
