# Reading the market in blocks that our channels fill

## The problem

A node gives five percentiles of a block's rates, and rates each transaction alone. Our whole weight was taken off both ends, so a block that was half ours had no percentile left.
It hid [a rise](bugs/peers-mass-close-hides-spike.md) and [a fall](bugs/own-blocks-hide-a-fall-in-fees.md).

## The options

| rule | result |
| --- | --- |
| count such a block as a miss | [tried earlier](bugs/mass-of-closes-hides-a-rise.md), and the penalty was still late |
| take commitments off the cheap end, and our other claims off the dear end | passed both scenes in a trial. By reasoning, it reads closes that pay over the market as the market, and reads nothing where they fill nine tenths |
| **place each close by its own rate**, which its funding amount gives | chosen |

Three more rules go with it (`claims/src/plan/block_rates.rs`, and `fallen_to` in `market.rs`):

- Closes that we did not bid for are read as the market, if they leave no other percentile. They are then what a penalty has to beat.
- In a block that is half our bids, the rate does not rise to the lowest of those. With a real mempool only those who outbid us get in beside a backlog, and following them would lift our bids with each block. The simulated chain's other traffic has one rate, so only a test with dear strangers shows this.
- A block that is all ours shows nothing. Three nodes' estimates then show a fall, if they had caught up with the last block that was read. A first version staked a backlog's last blocks on that, and 40 of 4,600 closes were late when three estimates fell wrongly.

## Empty blocks

A deadline is a height, so a reorg's empty blocks used it up: a penalty's third block got no insurance, and an overdue backlog ranked ahead of newer, urgent closes.
Claims now rank by their deadline plus the empty blocks since their promise (`claims/src/plan/promise.rs`). The deadline itself stays, so no bid falls. A replica that starts reads up to 13 blocks back for them.
