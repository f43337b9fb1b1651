# A slow block at the end of a catch-up looks like a pin, so a claim with no block to spare overpays

- State: limit
- Harm: money
- Found by: a developer, on reading the fix for a slow block in a catch-up
- Test: `a_slow_block_in_a_catch_up_costs_at_most_the_money_at_risk` in `crates/claims/tests/chain/climbs.rs`

**How it showed.** A timeout on 5,000,000 sat missed a block as fees rose. The nodes then caught up on old blocks with no headers ahead, and the last took 65 s. There was no pin. It then paid this:

| `cltv_expiry_delta` | old blocks | blocks to spare | fee in sat |
| --- | --- | --- | --- |
| 36 | 6 | 10 | 23,740 |
| 36 | 9 | 7 | 35,155 |
| 36 | 12 | 4 | 281,250 |
| 36 | 15 | 1 | 2,250,000 |
| 36 | 16 | 0 | 4,275,000 |
| 72 | 16 | 36 | 23,740 |
| 72 | 52 | 0 | 4,275,000 |

**Cause.** The claim has been out for over a minute at a rate above the block's, and the block leaves it out. A pin that only miners hold shows in just the same way.

**Tried.** Only the block's date could tell the two apart, and going by dates [helped a pin](set-aside-misses-help-a-pin.md).

**Mended.** A claim with a block to spare stakes the money at risk only after a second unexplained miss. The first is stored, since in a trial without that, replicas that took over each waited again. Every row above with a block to spare now pays under 25,000 sat.
In 2,000 sieges, 8 then lost an HTLC with no chance, against 13 before, and 19 met [an unseen rival](unseen-rival-delays-claim.md), against 17.

**What is left.** With no block to spare, the claim pays 85% of the HTLC. A hidden pin gives the replicas the same bytes at the same times, and a lower bid then loses all of it.

**Why nothing can work.** A third reader tried the two signs that are left. Headers would tell, and the cluster uses them, but this node has none ahead of its blocks. The date cannot: the block is the last but one of the catch-up, so it is only minutes old, which is less than honest dates differ by.

**Bound.** It takes a node that shows no header ahead, and a catch-up that leaves no block to spare, which is 16 blocks at the default `cltv_expiry_delta` of 36, and 52 at 72. The fee is then under 86% of the HTLC, and otherwise under 25,000 sat in the test.

**Checked** by a second reader: a replica whose node is level would tell, but here all catch up together, and a height that a peer announces can be forged by the one who pins. A bid under 85% in the last block only lowers the pin's price. The test asserts both fees of the bound, at deltas of 36 and 72.
