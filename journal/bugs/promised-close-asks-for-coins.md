# A mass close that was on time paged for 11 BTC

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `only_closes_that_change_cannot_serve_in_time_ask_for_coins` in `crates/claims/tests/chain/mass_closes.rs`

**How it showed.** All five replicas asked for 1,167,375,000 sat while 10,000 closes confirmed in time for 2.99 BTC.

**Cause.** The alarm counted a new coin for each claim that had none. The recommended wallet counts on change being used again.

**Fix.** The plan plays the next blocks at today's rate, with the change and the pending split's pieces. Only claims that get no coin by their deadline count. The coins of stuck claims never return.
