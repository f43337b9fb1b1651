# Deadlines in a fee spike

## Problem

At 30,000 updates a second [the audit](audit.md#the-runs-before-030) found 51 of 1,590 cheats with a small HTLC taken after the third block, and 23 of 14,882 closes late. The mass close on five
mempools paid 1.45 to 1.49 times the least fee. A few seeds in a million missed a deadline.

## Small revoked outputs

I suspected the third of its budget that a penalty holds back. That was wrong. The cheats that were late came during the mass close, whose bids of 150 to 230 sat/vB were the real price of block space while the
market asked 120. A cheater's HTLC transaction had voided the batch, and its parts then had to pay for themselves.

`studies::small_revoked_htlcs_in_a_mass_close` has 160 such cheats around 10,000 closes, in simulated time. Each row but the last has the other changes switched off by their mutants.

| change | cheats late |
| --- | --- |
| none | 18 |
| hold little back in the last block | 18 |
| small outputs ride with our balance | 16 |
| beat our own backlog | 12 |
| **all three** | 0 |

Beating the backlog did nothing at first. A penalty at its limit seemed to bid the whole limit, held-back part included, so no rise in what it needed ever woke it.

| not built | why |
| --- | --- |
| send only one block of closes at a time, and leave room | Two quick blocks, or one slow replica, would cost a block that a mass close does not have. |
| top a small penalty up from the fee wallet | It pays more than the output brings. |
| hold our balance back as a carrier while the cheater's HTLC transaction waits | It spends one of the three blocks on a guess. |

So an output whose carrier has confirmed, and that is worth less than our own backlog pays, still waits for that backlog. The audit on six machines, at b0ff5ea, still saw outputs of 30,000 to 37,000 sat taken in the
fourth to sixth block. It also saw nine penalties pay 90 to 98% of their outputs to pass the backlog, at over twice the going rate, so that is now allowed only up to 1.9 times.

Riders brought a fault of their own, which a siege found: a rider joined a balance that had paid a dear block's rate, and matched that rate on twice the weight. Only a cheap carrier takes newcomers now.

## Closes within two blocks

The audit's run was not repeated for this. Directed tests found three ways for such a close to be late.

- A replica read what a block paid only when it read the block. After a blackout none knew the rate that the tip had asked.
- A close with two blocks left went by a stale estimate in the first, as a claim with a block to spare should. But whoever gave the order may already have counted one.
- Later closes that were priced before fees fell outbid it, since bids were compared with today's bids and not with what had been paid.

A jump that no block and no estimate has shown still costs a block. Insuring against one of 2 to 120 sat/vB would mean paying sixty times the rate on every such close.

## The mass close

Once a block had proved the estimate wrong, every close paid a further 60%, because blocks full of our closes show no rise. But the rate has had only one block to move at first. I let the premium start at 30%, and grow by 10% with each such block.

| | flat 60% | growing |
| --- | --- | --- |
| `studies::bids_with_a_lagging_estimate` | 1.42 | 1.32 |
| `mass-close-five-nodes`, in turns on one 8-core machine, all in 6 blocks | 1.508, 1.459 | 1.365, 1.352, 1.348 |
| an earlier round on that machine | 1.438 | 1.343, and 1.429 in 7 blocks |
| a slower machine, where the freeze took 3.8 to 6.1 s | 1.92 in 9 blocks | 1.65 in 8, and 1.82 in 9 |

The price is less insurance early on: with no block to spare, the first block after the last reading bears a rise of 42% and not of 72%. On paper, 15% for each block was cheaper still, but a raise that came late would then miss the rise to 65 sat/vB.
That design needed a raise after every block, and a busy machine could not make them. At 345b7aa the scenario took 8 blocks in four of four runs, in turns with 0.3.0, which was in time in three of four. Its freezes were also slower, 3.0 to 4.7 s
against 2.2 to 2.9, for a reason that I did not find. One record showed seconds in which almost nothing was sent, since closes gave way to updates until their last two blocks. Counting the backlog against those two gave 7 blocks, in two of two runs.
So the premium now goes from 30% to 50% in one step. The study still gives 1.32, and I did not time the scenario again.

The mass cheat paid 2.139 times the least before and after.

## Evictions that only miners see

A claim was announced again only after a block had skipped it, so one eviction in each block kept it out for good, and a siege lost 5,000,000 sat that way. It is now also announced 2, 4, 8 and more seconds after that block.
A fixed interval would suit memoryless blocks best, but one that fits ten minutes does nothing on a fast chain, and one that fits a fast chain takes the whole budget in ten minutes.

Each announcement cost 1%, so what a claim held back lasted five blocks. It needs only to keep its rate if its signatures come out longer, which is about 0.4%. I first matched the old rate on the claim's own estimate of its weight. That
estimate is up to 7% high, and announcements became dearer.

## What the stricter sieges found

| fault | now |
| --- | --- |
| A replica that was reading the market afresh sent no estimate, so a wild node had the only voice: 1,554 sat/vB in a market of 50. | It sends its last one. |
| Two replicas outbid one bluff with different batches. One then replaced its own small transaction at the same rate on six outputs, for 3,915,167 sat. | It keeps the batch that its node holds. |
| An HTLC that the cheater cannot spend was evicted again and again with one that it can. | They part at the first attack. Parting them from the start would add a transaction to every cheat that has both kinds. |
| A pin on a small HTLC held up a large one, because no half of their batch could replace it. | The richest output leaves alone. |
| A claim took a coin that the miner saw spent by an expired claim of ours. | Coins that have been offered come last. |
| Eleven closes took the only coin from its split, one in every second block. | The split first gets a block at a higher bid. |
| A deputy counted no miss for a penalty that it had only heard of, so a blind climb stalled when its sender died. | Hearing of it counts. |
| Our own replacement was refused because the old signatures were unusually short, and came back a quarter dearer. | The steps begin at 0.5%. |
| With no estimate, an HTLC waited three blocks for each of two rises. | It waits two for the second. |
| At a floor of 1,800 sat/vB, a commitment's limit did not cover the inputs of its coins. | It does, up to what its HTLCs are worth. My first version had no such cap, and repeated floods made one offer 7,837,187 sat for an HTLC of 5,000,000. |

## What the peer still wins

It wins 0.34% of the HTLCs' value in 80,000 sieges, against 0.35% before. I read the block-by-block verdicts of 16 of the 23 sieges with a loss among 3,000. In each, a rival, mostly a pin that only the miner had, or the going rate cost more than the judges' sure budget.
The commitment could be allowed more than 40% once its HTLCs are nearly lost. But a peer could then pin both stages for 45% each, so its price would hardly rise, and the most that it could make us burn on one stage would double.

One kind is not mended, and fails about one siege in 130,000, such as 55303263 at 6489eeb. Sixteen revoked HTLCs of 20,000 sat or less shared a transaction, and a pin that only the miner had held one. One part has to repay the
whole batch's fee, so it could be divided only in three, and the pinned HTLC's neighbours missed a third block.

## Both ends of a channel

Two of our channels on one funding output would each send a commitment, and would outbid each other for an expired HTLC whose preimage one holds. Recognising the other end's transactions in the mempool would leave both claims pending and
each in the other's way. So the rule is in what is owed: only the more urgent commitment is a claim, and an HTLC that one end can take by preimage is no claim of the other's.
