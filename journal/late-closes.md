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
| 14.08 BTC | today's | 8,190, 6,550, 4,857, 3,924, 3,530, **3,530** |
| 14.08 BTC | no limit on [held change](held-change.md) | 8,093, 6,043, 4,103, 2,616, 1,221, **1,221** |
| 14.08 BTC | no [reservations](fee-wallet-ledger.md) either | 8,093, 6,043, 4,057, 2,208, 682, **0** |
| 41.25 BTC | today's | 7,817, 5,799, 3,937, 2,145, 617, **0** |

Under today's rules the surplus fell from 8.4 BTC to nothing in five blocks, while 7.3 BTC stayed reserved.
With one jump from 2 to 50 sat/vB and true estimates, the first three rows end at 1,686, 333 and 0. Held change there costs the whole first block.

## The remedy

Ordered closes borrow from HTLCs that have over 162 blocks left, which is a day before any close. They may hold all of those reservations as change. They may spend what those HTLCs do not need to be won at the last block's rate or at the estimate, up to the cost of the promised closes. An HTLC that its sweep would use up needs nothing.

| late | the audit's fees | one jump to 50 sat/vB | a rise from 50 to 80 |
| --- | --- | --- | --- |
| of 10,000, before | 3,530 | 1,686 | not run |
| of 100, with the loan, but not counting the sweep | 13 | 0 | 0 |
| of 100, with the loan | 0 | 0 | 0 |
| **of 10,000, with the loan** | **505** | **0** | **0** |

After a jump, the ledger chooses HTLCs at the last block's rate and prices them at the estimate, so they reserve the whole wallet. That is why the first block took no close.

Lending the rest would trade a late close for a lost HTLC. With that limit taken out, a wallet that nobody tops up loses HTLCs of 175,000 sat at a flat 140 sat/vB. [The unreleased work](unreleased-work.md) lent more, and then needed sweeps that repay the wallet.

The loan's cost is the margin. If fees rise after a mass close and nobody answers the alarm for a day, the least valuable distant HTLCs are lost.

## The last 505

We first blamed the stale estimate of 120 sat/vB, and had closes bid by the last block. That mended the scene of 100 closes, and changed no satoshi at full size. There the blocks are full of our closes, and show no fall.
The cause was the premium. Closes that cost about 6.6 BTC at that rate paid 8.84, since the sum that scales premiums took the wallet for twice what was needed. It now counts all that the ledger reserves.
That left 109. In their last block they bid the last rate shown with no premium, and so fell under it by the fiftieth that a claim keeps for replacements.
With that mended, none of 10,000 is late under any of the three courses of fees. The audit's leave 6.71 BTC, of which the distant HTLCs need 5.3.

## A trial of lending only coins

The commit "Try letting unhurried closes hold distant reservations as change" lends those reservations to claims with nothing at risk, and has the full-size scene as a test. The other chain tests pass with it, but it mends too little, so it was set aside.

| fees | late of 10,000, without it | with it |
| --- | --- | --- |
| the audit's | 3,530 | 3,531 |
| one jump to 50 sat/vB | 1,686 | 711 |
| a rise from 50 to 80 | not run | 2,806 |

After a jump the first block still took no close.

## A wrong guess

The simulated chain sorts a full mempool for each transaction that it admits, under its one lock. That did not show in a profile, where the whole chain took at most 0.55 of a core.
