# Overpaying: every defence is something that a peer can set off

## Problem

At 8304a1b the claims engine beat the attacks that it had been shown. Real processes and a scripted peer then showed that two of its defences lost money,
and that state which it remembered lost more.

| the peer, or the market | at 8304a1b | at d58d413 |
| --- | --- | --- |
| offers 8,000,000 sat for a revoked HTLC of 9,000,000, and never pays it | our penalties pay 8,001,011 sat | 1,517 |
| cheats with 966 HTLCs of 400 sat, at 100 sat/vB | 21,358,939 sat to take 386,400 | they wait |
| one block asks 1,000 sat/vB, while 20 closes have six | 13,419,780 sat | 11,700, against 10,300 without that block |
| ten cooperative closes are slow, with 1,000 sat of ours in each | 745,200 sat to force them | none is forced |
| pins 16 HTLCs of 300,000 sat at the miner, for 420,000 | all 4,800,000 sat lost | nothing lost |
| a block takes 140 commitments and leaves their children, on 130 coins | 140,000,000 sat lost | nothing lost |
| a reorg undoes their commitment five blocks before an HTLC expires | 3,000,000 sat lost | nothing lost |

The sieges had passed because their judges held each transaction to the same budget that the engine used. None asked what doing nothing would have cost.

## A revoked HTLC is never at risk

The cheater can spend one only through an HTLC transaction, whose output our signature fixes and whose delay starts afresh. I first meant to keep the old schedule, and outbid
once the commitment's delay neared its end. But nothing happens at that height, and a patient cheater could still have made us burn the HTLC. Never outbidding would let a pin lock the
money for ever, so after 144 blocks it is worth the 1% that any sweep is.

## One budget against a hidden pin

| option | result |
| --- | --- |
| join the parts again, as [the sieges](sieges.md) proposed | Our HTLC-timeouts with different expiries can never share a transaction. |
| one claim spends the whole budget, and the others stay at the going rate | On paper: against a pin on each HTLC, one is freed in each block at the price of several, and the rest are lost. |
| every claim may spend the whole | On paper: sixteen claims that all confirm pay sixteen budgets. |
| **each keeps half, and the richest late one may spend the other halves** | Chosen. Either arrangement of pins has to offer over 42%. |

A bid cannot be taken back, so no order of raising them gets the whole budget against both arrangements. My first sharing let every late claim announce itself out of the same spare
sum, and a test with a pin that could not be outbid paid 4,321,796 sat of a budget of 4,320,000. Each claim's next announcement is now reserved before anything is lent.

Fees already paid come from the blocks that the replica has read. [The earlier objection](budgets.md#the-budget) stands: a replica that restarts cannot value the spent coins. It then assumes
that nothing was borrowed. The going rate is still paid whatever the commitment cost, as long as the HTLC brings more than its remaining transactions take, since that fee is spent either way.

## The last block

Following a block only when the next cannot be waited for has a price on stale estimates. Trusting two dear blocks in a row would be cheaper, but two blocks can be bought as one can.

| closes with six blocks, estimates three blocks old | at 8304a1b | now |
| --- | --- | --- |
| 100 | 2 blocks, 1.15 times the least fee | 4 blocks, 1.41 |
| 10,000 | 6 blocks, 1.42 | the same |
| 1,000 cheats, half with HTLC transactions, fees up tenfold | 2 blocks, 19,305,930 sat (at f591964) | the same |

The command is `cargo test --release -p quorumwatch-claims --test chain studies::bids -- --ignored --nocapture`. My first version counted the blocks that a close had sat out as
unexplained misses, so in its last block it climbed on top of following the block. They are counted apart now.

## Grouping afresh

Outputs had carried a remembered pool, set by four different events and never cleared. I weighed dividing a batch by its age alone, which needs no memory at all. But a penalty first seen after an
outage would go out as 966 transactions, and so would every batch that a rise in fees had delayed. So the function takes two observations: which rival our node holds on each output, and which
batch of ours last had it, with whether that was evicted or passed over. Rivals are forgotten when they leave, and the parts are worked out again at each rate.

Whether an output is worth its fee now depends on the going rate, which [I had avoided](budgets.md#the-budget) for fear that replicas would regroup against each other. They share a median,
and a batch that has been sent stays together, so the sieges showed one such fight: outputs that rode with a richer batch joined it again after it had been divided. They now join only their own.

A priced-out penalty used to bid its budget, so that it would confirm when fees fell. It then paid 85% of itself where waiting would have paid a few percent. It now waits, and goes by the last
block if a stale estimate is too high.

## Announcing again

Core tells a peer of the same bytes only once in about 12 blocks, and our own node takes other bytes only as a replacement. Paying just the increment often failed, because the new
signatures were a byte longer and the rate fell. Each refusal then added a quarter, and a test's penalties rose from 237,000 to 2,209,883 sat in 30 blocks. An announcement now pays 1%, stops
after 40 blocks unless an HTLC is at risk, and every bid holds back room for it.

## What the stricter sieges found

The peer now bluffs, buys a dear block and sends HTLCs that are due at once, and the judges have lost four excuses and keep two in a narrower form. Besides the above, they found that a timeout after a slow commitment waited
six more blocks on a low estimate, that a penalty too small to follow a dear block still bid above a close that did, and that the further coins of a large bid were each paid for at the rate that the risk had set for one.
