# Another replica's announcement could keep a pinned batch of penalties from being divided

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges
- Test: the sieges' rule `penalties in time`

**How it showed.** In one of 20,000 sieges, a revoked HTLC missed three blocks beside one that was pinned at the miner.

**Cause.** The sender heard of a deputy's announcement just before a block, and took the penalty for newly sent. It raised the batch and did not divide it.

**Fix.** A transaction is as old as the first that any replica sent at about its fee.
