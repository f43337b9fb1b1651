# An LDK standby whose Bitcoin node was catching up force-closed every younger channel

- State: fixed
- Harm: stops
- Found by: a tester of the LDK connector
- Test: `a_standby_gets_no_older_tip_and_the_header_that_its_source_lacks` in `crates/ldk/tests/node/block_sources.rs`, `a_node_that_is_taken_back_at_its_start_closes_nothing` in `crates/ldk/tests/node/block_sources.rs`

**How it showed.** With 30 blocks of lag, both channels closed as un-confirmed.

**Cause.** `synchronize_listeners` takes the manager back to the source's tip.

**Fix.** `guard.block_source` gives no tip below the saved manager's, and the example waits for it. A node on the cluster's store that has gone back all the same, and lost a guarded channel by it, is stopped at its first `process`, before anything is saved or closed.

**Cost.** The standby has fenced the old node by the time that it waits.
