# A full replica kept replaced values for good

- State: fixed
- Harm: stops
- Found by: a tester of the store
- Test: `a_full_replica_gives_up_values_that_short_ones_have_replaced` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** With 0.1 MiB live, two replicas kept up to 300 MiB of files and stayed full.

**Cause.** A full disk took and copied only empty puts.

**Fix.** It takes any put that halves a value. Once only the reserve is left, the put may be a 256th of the value at most.
