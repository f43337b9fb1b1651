# In a mass close, a second order with fewer blocks may not hasten a close after a reorg's empty blocks

- State: fixed
- Harm: minor
- Found by: the audit
- Test: `a_second_order_after_a_reorg_hastens_a_close` in `crates/claims/tests/chain/reorgs.rs`

**How it showed.** In the audit's storm on idle cores, 8, 4 and 9 of 10,984 closes were late. In a later run 7 were, by one to three blocks. Six of those belonged to the mass close, and were ordered again after the reorg, within 2 or 3 blocks.

**Cause.** A seal keeps only the earliest height that any order names. The first order ended at height 209, and three empty blocks moved its rank to 212. The second ended at 209 or 210, so it left the seal as it was, and no engine heard of it. The close kept its place in the backlog. In the test, the same closes are all in time without the first order.

**Not explained.** The seventh close had one order, and was a block late. Those that we traced earlier, on a crowded machine, bid 82 sat/vB in their last block while most of a block of our other closes paid 90. A replica that has just started, or has not got through 10,000 claims, sees too short a backlog.

**Tried.** For those, a quarter of the last block is left for what a replica cannot see.

**Fix.** The seal also keeps the order with the fewest blocks, and the height that they count from. A close ranks by whichever of the two ends first. That replaces each replica's own note of when it saw an order, which a restart lost.

Keeping the latest height of any order would be simpler. But repeating a mass close after a reorg would then put all of it ahead of an urgent close.
