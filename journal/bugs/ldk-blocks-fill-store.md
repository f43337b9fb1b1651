# An outage or a burst of blocks made an LDK node take its store for full, and close healthy channels

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `blocks_during_an_outage_do_not_fill_the_store` in `crates/ldk/tests/node/store.rs`

**How it showed.** After 144 blocks with no majority, a store at 4.4% of its quota was said to take 129%.

**Cause.** LDK writes a whole monitor at every fifth block. Each copy was kept, uploaded and counted.

**Fix.** A copy takes the place of any that is waiting, and counts only by what it adds to the stored one.
