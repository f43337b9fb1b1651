# What a reorg does to deadlines

[One storm](late-closes.md#the-storm-again) had 10 to 44 late closes in each run, and once a late penalty. A reorg of three blocks came two blocks into its mass close.

A deadline is stored as a height, but it was promised as a number of blocks with room. So a reorg's empty blocks used up the deadlines of all that it put back. The backlog then ranked ahead of newer closes with less time, and a penalty passed its last block without the insurance that goes with it.

| option | result |
| --- | --- |
| move the deadline by each empty block | Not built. Premiums would fall just as the backlog returns, and an HTLC's expiry does not move |
| **move only the rank, and give a penalty its last block again** | 0 of 10 urgent closes late in the bug's test, against 10 |

An order's blocks count from the height at which a replica saw it. One that started later assumes the usual 6, and reads up to 13 blocks back to find the empty ones. So it can rank an order that allowed another time differently from its peers, which then differ only in what they bid.

Claims that a reorg puts back pay their old fees, which a replica learns only by reading the whole mempool. That takes seconds, so it keeps the fees of mined claims for 12 blocks, and a penalty outbids them at once.

## What we got wrong

The first version read back only after skipped blocks, and not after a start. The test in which all five replicas miss the reorg showed it.

We also let a claim count on the whole of its last block. In the storm the backlog came to 1.03 blocks, and 8 urgent closes bid under it. A quarter of a block is now left for other people's transactions and for bids that a replica has not heard of.

## On real processes

The storm is `generate(13005, Shape(40000, 3000, 30000, 4000, scale=10, crowd=10000, mempools=True))`. The first five runs were settled, and their coins added up. They shared 32 cores with other work, so the table gives the load average at each start, and the time to freeze 10,000 channels.

| build | load | all frozen within | late of 10,984 closes | cheats punished late |
| --- | --- | --- | --- | --- |
| empty blocks do not count | 44 | 2.6 s | 8 | 0 of 400 |
| with part of the quarter block's rule | 43 | 1.0 s | 49 | [1 of 404](bugs/slow-to-bid-after-a-reorg.md) |
| with all of it, and a quick reorg | 178 | 9.5 s | 2,487 | 0 of 411 |
| the same | 124 | 13.7 s | 3,274 | 0 of 361 |
| the same | 140 | 7.4 s | [16](bugs/urgent-close-bids-under-a-backlog.md) | 0 of 417 |
| the same, three times on idle cores | 0 | 0.5 to 0.8 s | 8, 4 and 9 | 0 of 1,203 |

In the first two runs the simulated chain took 4 and 6 s over the reorg, since it sorted a full mempool for each transaction that came back. No replica could reach it meanwhile, and the trace's next blocks then came at once. It now trims once, as Bitcoin Core does. That gives the replicas the time that the trace allows, so the later runs no longer meet the slow bid.

The audit also counts closes whose last block met the jump from 2 to 50 sat/vB. In three runs it took a child of an ordered close for a penalty over its budget. The one that we traced paid 56,256 sat through our anchor on the peer's revoked commitment, which is what that close bid in its last block.

## How soon a penalty is raised

We had blamed [the slow bid](bugs/slow-to-bid-after-a-reorg.md) on 150 ms for the rates to settle, and on the majority round. Timing each step of the storm showed both guesses wrong. No replica waited for rates before its bids, and a round took 1 to 5 ms unless its answer waited for the engine's thread. But the trace kills a replica 50 ms before the reorg, and the others left it its penalties for 200 ms.

| step | time, on 12 shared cores |
| --- | --- |
| until the next poll | up to 60 ms by its timers, or 200 ms with no claim pending |
| reading the reorg | 15 to 150 ms |
| undoing the blocks, and working out 11,000 claims again | 50 to 100 ms |
| ranking them | 35 to 75 ms |
| reading the mempool for the first 32 penalties | 5 to 50 ms |
| signing and sending them | 10 to 140 ms |
| further plans, which hold up the later batches | 35 to 75 ms each |

| option | result |
| --- | --- |
| **after a reorg, every replica raises each penalty that it does not know to pay enough** | The first, median and last bid came after 194, 195 and 374 ms, and in a second run 191, 211 and 321. One run without this and the next row had 303, 385 and 554. It takes 187 to 241 broadcasts in place of 87 |
| **such a penalty waits for no rate to settle** | Saves up to 150 ms when its node's estimate is ahead, which the storm did not meet. It still bids on the median, so a wild node sets no fee |
| **a batch of penalties has one round, which runs beside its survey** | Saves a round trip. All three runs above had it. A round that is half a second old when the survey ends is made again |
| no round for a penalty that was cleared before | Not built. A higher bid is a new broadcast, which a minority must refuse |
| no turns for any penalty | Not built. Every replica would sign all of a mass cheat, which still has its three blocks |
| bid for penalties before the other claims are ranked | Not built. It would save up to 0.1 s, and needs a second way to price the backlog |

On 32 idle cores, the storm's first 27.4 s ran three times before these changes and three times after, in turn. About 70 penalties were raised in each run.

| build | median bid, ms | last bid, ms | paid for all penalties, million sat |
| --- | --- | --- | --- |
| before | 396, 307, 486 | 626, 621, 927 | 4.3, 4.4, 4.0 |
| after | 327, 252, 218 | 363, 437, 346 | 4.9, 5.2, 5.2 |

The fifth more in fees seems to be the price of bidding early. On shared cores, the runs with and without the first two options paid 5.1 and 5.2 million, and both raised their penalties to about 210 sat/vB. One with none of the three bid only after 2.2 s, at 120 sat/vB. We guess that the median estimate is higher until the killed replica is back, and have not checked that.

A node that invents a reorg gains only that its replica signs sooner what it would have signed anyway.
