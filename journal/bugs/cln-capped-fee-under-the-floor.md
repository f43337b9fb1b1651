# A Core Lightning channel that is opened while mempools ask over 25 sat/vB hangs at its first payment, and closes

- State: open
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `the_cap_lowers_no_rate_to_under_the_floor` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** With a floor of 30 sat/vB, the peer refused `update_fee` at each reconnect.

**Cause.** The channel opens at the node's rate, which the connector then lowers to a fixed cap.

**Not tried.** Each channel's cap and fee limit could follow from its opening rate.
