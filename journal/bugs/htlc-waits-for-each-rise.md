# With no fee estimates, an HTLC waits three blocks for each rise in fees

- State: fixed
- Harm: minor
- Found by: the simulator's seeds
- Test: `an_htlc_waits_less_for_a_second_rise_where_no_node_has_an_estimate` in `crates/claims/tests/chain/resending.rs`

**How it showed.** An HTLC took over 6 blocks while fees rose twice.

**Cause.** It followed the cheapest of the last three blocks each time (`claims/src/plan/price.rs`).

**Fix.** Once it has sat out three blocks, it follows the last two.
