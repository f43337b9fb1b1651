# With one fee coin, a split that cannot be replaced can make a close late

- State: fixed
- Harm: minor
- Found by: the simulator
- Test: `crates/claims/tests/chain/splits.rs`. `quorumwatch-sim --replay 2147` showed it, in one of 3,000 seeds

**How it showed.** The wallet's only coin was being split, and no block took the split. For several blocks the node refused each higher bid, and a close's child that took the coin, with `replacement-failed`. Another close waited for a coin past its time.

**Cause.** A rise in fees drove a split of 90 pieces out of our nodes. One of a few pieces followed at 25 sat/vB, but paid less in all, 6,665 sat against 7,139, so it could not displace the first at the miner.
Whatever replaced the second at our nodes was larger, and so had to pass its rate as well as its fee. But a claim that was already in the mempool took what it replaced for its own last transaction, of the same size, and passed only the fee.
That held for the next split, and for a commitment that was out with no child. The steps after a refusal begin at half a percent and start again with each block, and the split was short by a factor of 7.

**Fix.** A claim that takes another transaction's coin passes that one's rate too. So does a split, once a block has left out the one that it replaces.

A split that always passed the rate would pay it for all pieces, although the next block would have taken the few. Only one that claims wait for does so at once.
