# Where no node knew any rate, an HTLC in its last blocks bid from the floor

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `money_at_risk_does_not_climb_from_the_floor_where_no_node_knows_any_rate` in `crates/claims/tests/chain/resending/narrow_spots.rs`

**How it showed.** A preimage for 900,000 sat came a block before expiry, at 150 sat/vB. No node had an estimate or said what blocks paid, and the claim missed its block.

**Cause.** Money at risk raised a bid only after a miss.

**Fix.** With nothing to go by, a claim opens at what is at risk, up to 500 sat/vB.

**Cost.** It may pay that where blocks ask far less.
