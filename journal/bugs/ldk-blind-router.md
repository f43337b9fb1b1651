# An LDK router that got no blocks forwarded expired HTLCs, and lost them

- State: fixed
- Harm: money
- Found by: a tester of the LDK connector
- Test: `a_node_that_gets_no_blocks_forwards_nothing` in `crates/ldk/tests/node/mishaps.rs`, `logs_in_with_the_newest_cookie` in `crates/ldk/tests/node/example.rs`

**How it showed.** 200 blocks behind, it forwarded 900,000 sat that the payer could take back at once. One restart of its Bitcoin node was enough to blind `ldk_node`.

**Cause.** LDK judges expiries by its own height, which nothing compared with the cluster's. The example read its cookie once.

**Fix.** Forwards are declined while LDK lacks more than two blocks that three replicas had 5 to 10 s ago, or when its first peer came. The example reads the cookie for each call.

**Cost.** A router whose block source is that slow declines forwards.
