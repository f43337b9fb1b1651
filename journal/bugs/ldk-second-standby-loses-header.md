# A standby that took over a day after a stale tip threw that header away, and then no node could start

- State: fixed
- Harm: stops
- Found by: an independent tester of the connectors
- Test: `a_stale_header_outlives_the_buried_ones` in `crates/ldk/tests/node/block_sources.rs`

**How it showed.** The standby ran. After one more block and a kill, three starts in a row ended with "Block not found".

**Cause.** Headers were [pruned by the saved manager's height](ldk-stale-header-dropped-by-the-start.md). A monitor that had not been saved since still named the stale block.

**Fix.** Only ancestors of the newest tip are pruned, which every Bitcoin node has. What is saved no longer matters.

**Cost.** A stale header stays for good. So do the 144 before each gap of a day or more, which is about 30 KB.
