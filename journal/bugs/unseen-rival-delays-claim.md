# A peer that evicts or pins a claim at the miners alone makes a penalty late, and can win an HTLC

- State: open
- Harm: money
- Found by: the simulator's sieges, once three loosened checks were restored
- Test: `a_rival_that_only_the_miner_sees_makes_no_claim_late` in `testing/sim/tests/open_bugs.rs`

**How it showed.** In 29 of 5,000 sieges a claim that we could afford missed three blocks, or ten before its HTLC was lost. In the two that were read, the peer knocked a penalty out of the miner's mempool and withdrew its own transaction. Our nodes still held ours.

**Cause.** A replica learns that the miner lacks a claim only from the next block. The judges stopped counting such blocks in 2b81129, 7c3567c and a6d1406. The restored rule counts them for a penalty whatever our nodes can see.

**Tried.** A skipped claim is now [announced between blocks](evicted-at-miners-each-block.md), so the peer has to pay for each eviction. Sieges still meet the bug. No bid rules out an eviction just before a block.
