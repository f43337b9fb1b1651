# A fee wallet's only coin could stay in a split that never confirmed, while claims waited for coins

- State: fixed
- Harm: money
- Found by: the simulator
- Test: `where_blocks_tell_nothing_a_split_climbs_as_high_as_the_claims_that_wait_for_it` and the three after it in `crates/claims/tests/chain/splits.rs`

**How it showed.** In one of 7,000 storms, 2353 at commit 93540b58, as "a buried channel is pruned". A split of the only coin stayed in the mempool at 1.3 sat/vB, and an HTLC's claim waited for it until height 495,938.

**That storm lost nothing that was owed.** The claim rested on a preimage that was never acknowledged. It never ended because the judge, while anything was unconfirmed, mined 110 blocks at each of its checks, a few milliseconds apart. The replicas did nothing but catch up. Given time for a bid before each leap, the same commit passes, and the judge now gives it.

**Its trace showed real losses.** They were then staged on the virtual clock, with one coin of 25,000,000 sat in a split at 2 sat/vB, and nodes that do not say what blocks took. With missing or stale estimates and fees at 20 sat/vB, 11 of 12 HTLCs expired. With block statistics none did.

**Causes.**

- A split that claims waited for stopped at four times the estimate, while the claims themselves would have climbed to 500 sat/vB.
- After two blocks it counted as stuck. One close took the coin and began its own climb from the floor, and so did each after it.
- A split that was made for a claim was dropped as soon as it was stuck, since the claim could then have its coin. That forgot that it was stuck, so the next plan refused the claim the coin and made a new split. A lone claim got the coin only in its last block.
- Such a split's budget did not reach the fee of a larger one that it had to replace. After a restart nobody raises that one, until a scan has ended.

**Fix.** A split is as urgent as the claims that wait for it. Where blocks tell nothing it climbs by equal factors to what they would bid, and is there one block before their first deadline. Its budget follows. While it can climb it keeps its coin from several claims, and when stuck it stays until a claim has the coin. The fee of a larger split that it replaces is no part of its budget.

A blind climb overshoots, so beyond four times the estimate it is made only with the pieces that claims wait for.

**Wrong guess.** That only a rushed split climbs. Both kinds did, and both stopped at the same height.

**Tried.** Keeping the stuck split without raising its budget still lost a lone HTLC. Replicas do not tell each other of splits, so when blocks come seconds apart the claim's payer does not know that one is stuck.

**What remained.** A blind climb could use up a small wallet. With stale estimates, no block statistics and a jump from 2 to 200 sat/vB, one coin of 2,000,000 sat won none of six HTLCs: the closes overshot to 790 sat/vB, and left too little for the claims. Six coins of the same sum won all. At 70 sat/vB both won all. That was [a bug of its own](blind-climbs-lose-insured-htlcs.md), since it also lost what was insured.
