# Why the audit's closes are late

On 8 cores, three runs of seed 13005 had 3,100 to 4,600 of 14,011 closes late, at three times the least fee. Updates waited 17 to 42 s at p99, so we blamed the CPU.
The main cause is [the fee wallet](bugs/far-htlcs-starve-a-mass-close.md). A trace's wallet was 37.5 BTC in 0.4.0 and is now 14.08, with no cover for the 78,000 HTLCs that its updates leave pending.

## Where the time goes

Both runs shared their 8 cores with other work, and the first got 3 to 4 of them. They count the channels of the mass close that were still open at the order, and again six blocks later. Times are medians.

| run | open after six blocks | order to freeze | freeze to first broadcast | broadcast to block | child to block |
| --- | --- | --- | --- | --- | --- |
| the audit, read 62 s after the order | about 7,000 of 8,568 | 6.6 s | 27.9 s | 2.1 s | 1.6 s |
| no faults, and no updates from 15 s before the order | 713 of 8,489 | 7.4 s | 9.7 s | 16.2 s | 3.3 s |

In the first run our transactions filled no block by half, and faults mostly left two replicas to send children. So faults and CPU do add to the lateness. Its times are those of the 5,492 that had confirmed.

In the second, 670 of the 713 had no HTLC, and 459 closes without one never got a child. Our transactions took 8% and 2% of the seventh and eighth blocks, while 1,124 claims waited for fee coins. They confirmed when fees fell to 1 sat/vB.

## With no want of CPU

The bug's test has a virtual clock. We ran it at the audit's size, with 40,000 channels and 10,000 closes. Fees were 120 sat/vB before the order, 50 for five blocks, 120 for three and then 1, and the estimates lagged by three blocks.

| wallet | rules | open after each of the first six blocks |
| --- | --- | --- |
| 14.08 BTC | all HTLCs reserved for | 8,190, 6,550, 4,857, 3,924, 3,530, **3,530** |
| 14.08 BTC | no limit on [held change](held-change.md) | 8,093, 6,043, 4,103, 2,616, 1,221, **1,221** |
| 14.08 BTC | no [reservations](fee-wallet-ledger.md) either | 8,093, 6,043, 4,057, 2,208, 682, **0** |
| 41.25 BTC | all HTLCs reserved for | 7,817, 5,799, 3,937, 2,145, 617, **0** |

Under those rules the surplus fell from 8.4 BTC to nothing in five blocks, while 7.3 BTC stayed reserved.
With one jump from 2 to 50 sat/vB and true estimates, the first three rows end at 1,686, 333 and 0. Held change there costs the whole first block.

## The remedy

The wallet cannot pay for the closes and for every HTLC, so the question is which HTLCs give way. These hold 20,000 to 40,000 sat, and at 50 sat/vB they bring little more than their channel's close and claims cost.

The ledger also chose the HTLCs at the last block's rate, and priced them at the estimate. After a jump from 2 to 50 sat/vB all 78,000 were thus worth claiming, and cost more than the wallet held. That is why the first block took no close.
After a fall from 120 to 50, they were priced at a rate that none of them would ever pay.

An open channel is now *distant* while each of its HTLCs has over 162 blocks left, which is a day before any close. Its HTLCs are reserved for only at rates at which they bring twice their cost. Three rates count: the last block's, the estimate, and 50 sat/vB, at which forwards are admitted. The same holds for the incoming channel's close.
Larger HTLCs, nearer ones and those of closing channels keep all that they had.

| late of 10,000 | the audit's fees | one jump to 50 sat/vB | a rise from 50 to 80 |
| --- | --- | --- | --- |
| before | 3,530 | 1,686 | not run |
| closes may hold distant reservations as change | 3,531 | 711 | 2,806 |
| distant HTLCs must bring their cost | 2,751 | 0 | 0 |
| they must bring 1.15 times that, which allows for their sweep, and have no margin | 2,387 | 0 | 0 |
| they must bring twice their cost | 847 | 0 | 0 |
| **the same, and a last block does not trust [a fall in the estimates](bugs/own-blocks-hide-a-fall-in-fees.md)** | **0** | **0** | **0** |

In the last row the closes cost 8.53, 3.91 and 5.02 BTC, and the first block took over 1,860 of them. The ignored test `far_htlcs_leave_ten_thousand_closes_their_fees` plays it.
The other rows' code is in the commits "Try letting unhurried closes hold distant reservations as change" and "Try reserving for distant HTLCs only at rates that they repay".

With those rules, none failed of 20,000 sieges, 1,500 more with a short wallet, and 1,000 payers.

### What it can lose

Neither design that keeps every gainful HTLC was in time under the audit's fees. Whatever closes spend is gone from the wallet, since their balances go to the sweep address. So a small distant HTLC is lost if [ordered closes](bugs/peers-closes-strip-distant-htlcs.md) empty the wallet, its peer falls silent and nobody answers the alarm for a day.
We first wrote that it would have brought under twice its fees. That holds only at the closes' rate, or at 50 sat/vB. In a review, closes at 5 sat/vB and a rise to 12 lost an HTLC of 75,000 sat, which is won if it is near.

We did not put closes ahead of every distant HTLC. A late close costs time, and that order could lose an HTLC of any size. So where large HTLCs need the whole wallet at the going rate, closes still wait for a top-up.

### Closes repay what they borrow

We first rejected repayment, since a balance may be nothing and its delay may outlast the HTLCs. A review pointed out that this is a reason to choose the borrowers, and no reason to lose the HTLC.
A close now borrows only what half its balance repays within 144 blocks, and sweeps repay a wallet that cannot cover its HTLCs. Other closes wait, which costs only time. We weighed these ways to repay, and built the last:

| a sweep pays the wallet | why not |
| --- | --- |
| all of its balance | Channel funds would stay under the hot key, and the coins would not add up at the sweep address |
| the shortfall | It changes with each HTLC and estimate, so replicas would build different claims |
| its own close's fee | All 10,000 sweeps would hurry. A close at 5 sat/vB would repay a coin that is not worth its input at 50 |
| all unpruned channels' fees, less what was repaid | Once the payer is pruned, the debt would be back |
| **the fees of the closes whose balances unlock with its own** | A lone close still repays a small coin |

A review broke the first version twice, and each lost the HTLC. Cover was judged at the rate of the day on which the balances unlock, so a dip to 5 sat/vB on that day cancelled the debt. It is now also judged at the dearest rate that the closes paid. And after a restart, a fee that the node had yet to tell counted as nothing. Sweeps now wait 2 blocks for it.

What remains is a choice between two losses. A claim that outbids a rival needs the money now, for an HTLC that is otherwise surely lost, while a lender may yet end off chain. No node knows which of its peers will fall silent.

## On real processes

A review played three traces, once each, on 32 quiet cores with 40,000 channels and 3,000 updates a second. None was settled, so the coins were not added up.

| trace | closes | all frozen within | p99 of updates | verdict |
| --- | --- | --- | --- | --- |
| the audit's fees and five mempools, with no fault | 10,000 | 1,080 ms | 8.1 ms | kept by both checkers |
| `mass-close-zone-down` | 10,000 | 841 ms | 9.6 ms | kept by both checkers |
| `generate(13005, Shape(40000, 3000, 30000, 4000, scale=10, crowd=10000, mempools=True))` | 10,984 | 954 ms | 10.9 ms | **broken** |

**The third run is not explained, and its record was not kept.** By the replay's checker, 53 closes missed their deadlines, although none took over 6 blocks, and at least one of 407 cheats took 4 blocks. The audit found 8 late closes and no late penalty.

A reorg of three blocks comes two blocks into that mass close. Cut down to the early cheats' channels, the trace passes. There the reorg undoes that cheat's last penalty, which confirms again in its third block. We guess that at full size it lost that block to the closes that the reorg put back.

## The storm again

Five more runs, two or three at a time on 32 cores, punished all 2,026 cheats within 3 blocks. **So the penalty that took 4 blocks was not reproduced, and its cause is unknown.** They had 12, 22, 19, 10 and 44 [late closes](bugs/reorg-puts-backlog-before-urgent-closes.md). The audit read the first two, and found 2 in each.

The simulated chain recorded the reorg 1.3 to 5.4 s after its time in the trace. In those two runs the next block came only 216 and 142 ms later. The replay's checker counts such a block. The audit does not, since it allows 250 ms to react, and that would explain their different verdicts on the penalty.

In both, the reorg put back penalties at 4 to 6 sat/vB for a cheat that had used one block. They lost the hurried block to closes at 94 sat/vB, were raised within 400 ms, and confirmed in their third block, with none to spare.

## A wrong guess

The simulated chain sorts a full mempool for each transaction that it admits, under its one lock. That did not show in a profile, where the whole chain took at most 0.55 of a core. It did matter for [the reorg](reorgs.md#on-real-processes), which held the lock for seconds.
