# Fee bumping: a small premium that rises with the deadline and with our own backlog

## Problem

10,000 closes fill 4.6 blocks and have 6 to confirm in, so only one block can be lost. The node's estimate
knows nothing of a backlog of our own making, and fees may rise at any moment. But every 10% too much on that
many closes is 0.3 BTC. Five replicas also have to arrive at one fee without talking, or they bid each other up.

## Options measured

Five real replicas and the simulated chain, in simulated time, so the figures are exact and show the policy
alone. Blocks come 5 s apart.

```sh
cargo test --release -p quorumwatch-claims --test chain studies::bids -- --ignored --nocapture
```

| study | closes | going rate at each block, sat/vB |
| --- | --- | --- |
| few | 100 within 6 blocks | 50 |
| mass | 10,000 within 6 | 50, 50, 65, 65, 80, each known 2.5 s ahead |
| surprise | the same | 50, 60, 60, 72, 72, 86, each known only when its block comes |
| urgent last | 6,000 within 6, then 4,000 within 2 | as for mass |

Each cell gives the closes that were late, and the fees paid as a multiple of the going rate in the block
that took them.

| policy | commit | few | mass | surprise | urgent last |
| --- | --- | --- | --- | --- | --- |
| the estimate + 2% | 5c3f5e7 | 0, 1.03 | 0, 1.03 | **3,450**, 1.14 | **2,731**, 1.03 |
| + a premium by deadline | 1dbb5a5 | 0, 1.11 | 0, 1.16 | **1,268**, 1.23 | 0, 1.21 |
| **+ a premium by backlog (in use)** | | 0, 1.11 | 0, 1.28 | 0, 1.18 | 0, 1.38 |
| even steps from the estimate to the budget | 9ef520f | 0, 1.03 | 0, 7.85 | 0, 7.68 | **200**, 12.96 |

## Why this one

- The bare estimate is cheapest when nothing goes wrong. But equal bids let the miner pick among our closes
  at random, so urgent ones wait, and every surprise costs a block.
- Climbing to the budget treats each block that passes as a sign that the bid is too low. In a mass close the
  blocks are full of our own transactions, so it bids against itself. For the same reason, the policy in use
  counts a block as missed only if less than half of it was ours.
- The backlog premium costs 12 to 17 points in a calm mass close, and nothing for a few closes. It is what
  keeps the deadline through rises of 20% that come with no notice. A larger jump still costs that block.

The constants were set once by reasoning and checked by these studies, not tuned. Here the estimate is exact.
[budgets.md](budgets.md) covers the one that is not.

## What failed

- **Growth by age.** The first idea was to raise a penalty for each block since the cheat. A cluster back
  from 20 blocks of blackout would then open at its budget, 90% of the stake. It was dropped before it was
  built: only blocks that passed over a transaction that was in the mempool count.
- **HTLC penalties that pay their own way.** A 20,000 sat HTLC is not worth taking above about 170 sat/vB,
  which a tenfold rise passes. Putting our own balance in the first group was not enough: at 300 sat/vB a
  second-stage output of 39,484 sat stopped at 293 sat/vB, and the cheater kept it. Each such penalty may now
  also spend a share of the cheater's balance, advanced by fee coins. That loses money on the output, but it
  comes out of what the cheat brought us, and a cheat must never pay.
- **Deputies raced the sender.** A replica that was next in turn woke at a block, saw the old fee, and
  replaced the child with coins of its own while the live sender did the same. It now steps in only if the
  mempool lacks the bid as it stood when its wait began.
- **A larger fee is not always a replacement.** A penalty on 6 outputs got in first, and the one on all 121
  paid more in total at a lower rate, which Core refuses. That cheat took 4 blocks. A replacement now matches
  the rate as well, or leaves those outputs out.
