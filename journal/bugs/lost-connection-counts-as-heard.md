# A silent replica counted as heard when one of its dead connections was dropped

- State: fixed
- Harm: minor
- Found by: a check of 0.6.0
- Test: `a_closed_connection_costs_an_update_no_wait_and_its_spare_is_no_sign_of_life` in `crates/consensus/tests/protocol/quiet_writers.rs`

**How it showed.** With three replicas paused, calls were refused at once for 2 s. The next waited 0.5 s and ended as `unknown`.

**Cause.** When the active connection was dropped, the client turned to a spare that was as dead, and told the writer of a new connection.

**Fix.** The client tells a new connection, a spare and a loss apart, and only the first is a sign of life.
