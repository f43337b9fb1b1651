# Budgets: what we would lose, at a rate that no single node decides

## Problem

Fees had only met an exact estimate and a polite peer. Against others, c3ff13a paid both too little and too much:

| case | at c3ff13a | now |
| --- | --- | --- |
| no node has an estimate, blocks ask 50 sat/vB | penalty in 9 blocks, an HTLC of 1,000,000 sat lost | 1 block, nothing lost |
| nothing of ours is mined for 30 blocks, with 2,000 to spare | the penalty paid 45 of its 50 million sat | 1,042 sat |
| the peer's own HTLC is all that a channel holds | a budget of 90% of it, from our wallet | that of a close without HTLCs |
| 237 HTLCs of 400 sat beside one of 1,000,000, at 50 sat/vB | the large one was never claimed | claimed alone |
| 200 worn coins and a top-up | never split | split |

The first two pull against each other. Both look alike from the mempool: a low estimate, and blocks that pass us over. So the
climb that saves the first is what burns the second, unless something else tells them apart.

## Finding the rate

`cargo test --release -p quorumwatch-claims --test chain studies::bids -- --ignored --nocapture`. Closes have 6 blocks, and the rate
jumps from 2 to 50, 50, 65, 65, 80 sat/vB. Estimates are three blocks old. Each cell gives the closes that were late, and the fees
as a multiple of the least that would have done.

| policy | commit | 100 closes | 10,000 closes |
| --- | --- | --- | --- |
| an exact estimate, for comparison | | 0, 1.11 | 0, 1.28 |
| climb blind, to be at the top by the deadline (in use if nodes refuse `getblockstats`) | | 0, 2.16 | 0, 2.55 |
| follow the last block, and also climb for that miss | 4dbee0a | 0, 1.21 | **1,268**, 2.10 |
| **follow the last block, and double the backlog premium (in use)** | | 0, 1.15 | 0, 1.42 |

I guessed that one block's correction would be enough. But the first block is the only one to spare, and those after it are full of
our own closes, so they show no further rise: 51 sat/vB plus 52% missed the block at 80. Having been wrong once now buys more
insurance, since no second warning will come.

Real processes with 2 s of relay found two lapses in that insurance, and 585 and 1,393 closes were late. It ended when the last
closes fitted one block, and when the stale estimate caught up with the old reading. It now lasts until a block can be read again.
In the mass cheat, raises and copies of penalties went ahead of second stages that nobody had sent, and some took 4 blocks. What
the next block would not take is now sent first.

A block that is half ours is not read, or each bid would become the next going rate. Nodes rate each transaction alone, so our
commitments are a block's cheapest and their children its dearest. The percentile that is read lies clear of both.

At first a replica reported a block only if it beat its own node's estimate. A seed with mixed lags found the hole: nodes that had
estimated well reported nothing, and outvoted the correction that the stale median needed. All report the block now.

Not built:

- **Probes**, a few closes at rising multiples of the estimate, would find the rate with no help from the node. By arithmetic they
  cost about 3% of a mass close even when the estimate is right, and a slow relay can fake their result.
- **Learning from what our own claims paid** lets a peer that pins one claim set the price of ten thousand.
- **The coinbase** gives a block's mean rate for free, but one dear transaction moves a mean.

## The budget

Risk halves for each block of time left, because that needs no knowledge of the cause of a miss. Seven blocks out it is under 1%.

My first rule held a rival to that schedule too. An existing test showed why not: a peer's claim on an expired HTLC can confirm in
any block, and costs no more to replace now than later. Only a rival for the funding output merely costs time. A penalty also
outbids at once, since it is promised within three blocks.

The two stages of an HTLC split its 90% as 40 and 50. Giving the second whatever the first left would be better, but a restarted
replica cannot learn what a confirmed child paid, and replicas must agree. Paying the going rate is allowed up to the whole, since by
then the commitment's fee is spent either way.

HTLCs are grouped by powers of two. Dropping each input that does not pay at today's rate is exact, but groups would change with
the estimate, differ between replicas, and replace each other. Within a class an input can cost up to 1.8 times its value.

## A flood of HTLCs

Channels with 483 HTLCs of 100,000 sat, at 50 sat/vB, with 250,000 sat for each channel and 100 more:

| channels | need at the bare rate | wallet | lost |
| --- | --- | --- | --- |
| 4 | 20,150,000 | 26,000,000 | 0 |
| 5 | 25,190,000 | 26,250,000 | 0 |
| 6 | 30,230,000 | 26,500,000 | 608, against 847 at c3ff13a, and with an alarm beforehand |

No policy saves the last row. The peer's signature fixes each HTLC transaction's output, which is then locked for our delay, so
every satoshi of fee comes from the wallet. About 450 is the least that can be lost. Hence the reserve now grows with the HTLCs.

The middle row needed three things. Premiums shrink when the wallet cannot pay them on everything. A replica borrows the others'
last coins, where five shares each too small for a claim had stranded them. And the cost of a close that has just confirmed is
counted before its claims exist: without that the first channel paid a full premium, and the last five HTLCs went unpaid.

With coins enough, block space is the limit: 200 such channels fill 20 blocks, and the usual lead is 18. They now close up to 72
blocks sooner, and all 96,600 HTLCs were claimed, at 1.11 times the least fee (`studies::flood`). Merging across channels would
save under 1%, since a transaction of 60 already spreads its overhead.
