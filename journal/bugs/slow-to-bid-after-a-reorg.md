# Amid a mass close, a block that follows a reorg within about half a second can make a penalty late

- State: seen
- Harm: late penalty
- Found by: the audit
- Test: none for what is left, which is processor time. [The storm](../reorgs.md#on-real-processes) shows it. The waits that are gone have tests in `crates/claims/tests/chain/reorgs.rs`

**How it showed.** A reorg put back a penalty at 6 sat/vB, with two of its three blocks left, behind three blocks of our own closes. The blocks came 0.5 and 1.7 s later. The first higher bid went out after 1.5 s, and reached the miner too late. One of 404 cheats took 4 blocks, and 49 of 10,984 closes were late. No money was lost.

**Mended.** After a reorg, a penalty [no longer waits](../reorgs.md#how-soon-a-penalty-is-raised) for its sender, who was dead in the storm, or for the replicas' rates to settle. Its majority round runs while the mempool is read.

**What is left.** A replica polls its node, reads the reorg, works out and ranks every claim, reads the mempool, signs and sends. With 11,000 claims, the engine's part takes about 0.1 s. On a crowded machine every step takes longer.

**Bound.** In three storms on 32 idle cores, the higher bids reached a node 0.20 to 0.44 s after the reorg, where they had taken up to 0.93 s. On the real chain a block comes within half a second once in 1,200 times, and the penalty is late only if that block is its third.

**Why it is open.** Every node has such a window, since none can replace a penalty before the reorg that undoes it. But ours is not the shortest. A penalty needs only the rate of the backlog, and waits for the whole plan.
