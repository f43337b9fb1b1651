# One wild node sets a fee while the other replicas read the market afresh

- State: fixed
- Harm: money
- Found by: the simulator's sieges
- Test: `a_wild_node_is_outvoted_while_the_others_read_the_market_afresh` in `crates/claims/tests/chain/estimates.rs`

**How it showed.** A claim paid 1,554 sat/vB in a market of 50.

**Cause.** An idle replica that gets a claim reads the market again, and gave no quote meanwhile (`claims/src/engine/mod.rs`).

**Fix.** It gives its last one.
