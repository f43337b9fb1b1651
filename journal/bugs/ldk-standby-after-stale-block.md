# No standby of `ldk_node` could start if the dead router's last block had gone stale

- State: fixed
- Harm: stops
- Found by: a tester of the LDK connector
- Test: `a_standby_gets_no_older_tip_and_the_header_that_its_source_lacks` in `crates/ldk/tests/node/block_sources.rs`

**How it showed.** Each start ended with "Block not found".

**Cause.** LDK needs a block's header to leave it, and Bitcoin nodes relay no stale block.

**Fix.** `guard.block_source` keeps the last 144 headers in the store, and gives one where the source fails.

**Cost.** One small write for each block.
