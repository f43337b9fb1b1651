# The mempool: patrol it, regroup around rivals, and share what was sent

## Problem

At c3ff13a a claim was checked when a block came or the estimate rose, all replicas were assumed to share one
mempool, and only blocks were read for preimages. With real processes and a scripted peer:

| the peer | at c3ff13a | now |
| --- | --- | --- |
| cheats with 8 HTLCs, and relays one HTLC transaction 3 s after each block | the penalty on the large HTLC takes 8 blocks | 1 block |
| replaces our timeout with its preimage claim for a second in each block, and withdraws it | 10,000,000 sat lost | nothing lost |

In simulated time, with a node for each replica and 10 s of relay delay, stand-ins saw no transaction and made their
own. They tied up all 300 fee coins, and 102 and 125 of 200 closes made the first block. Now all 200 do, on 200 coins.

## Watching

| option | why not |
| --- | --- |
| survey every claim every second | it fetches each transaction and its entry: megabytes a second in a mass close |
| list the mempool and compare | the cost follows other people's traffic, 32 bytes of id for each of some 100,000 transactions |
| the node's ZMQ stream | a second interface that drops messages, so polling would still be needed behind it |
| **ask who spends one output of each transaction** | chosen: a transaction leaves whole, so one answer covers up to 240 outputs |

These were weighed, and only the last was built. A round has a fixed size, so more claims make a lap longer and cost no
more. Each replica gives most of a round to the claims that it sends, which shares the work five ways. Among 30,022
waiting transactions, an evicted penalty was back after 380 ms at the median and 695 ms at most, in 20 evictions in simulated time.

The baseline of a probe is what the last survey or broadcast saw, and not the last probe. Otherwise a rival that came
and went between the two would leave no trace.

A claim's probe is not enough for preimages: before an HTLC expires we have no claim on it. So offered HTLCs have laps of their own.

## Regrouping

Setting each contested output apart, as before, lets a rival on 20 outputs face 20 budgets one at a time. They are now
pooled by the transaction that holds them.

Resending alone does not keep the 3 blocks. A peer that hands one HTLC transaction a block to a miner voids the shared
penalty each time, and no replica ever sees the rival. One transaction for each output from the start would add 40% or
more to every penalty, and need up to 966 coins. So a claim is scattered only once it has been attacked, into 16
parts: twice over, that leaves each of 240 outputs alone for the third block.

The first rule let scattering cost an eighth of the budget. With 966 small HTLCs at 500 sat/vB the budget was already
all needed, and the parts fell to 482 sat/vB and stayed out. It may now cost only a share of what the bid leaves.

I first scattered only on a rival that a node or a block showed, since breaking up a transaction that is still in the
mempool costs its fee a second time. The simulator's hostile peer then pinned one small HTLC at the miner alone, and held
up 5,000,000 sat beside it. Now a block that takes less than a claim paid is evidence too. Only the richest part replaces
the old transaction: sent together, each of 16 would have paid its whole fee. Doing this where blocks report no rates
made a penalty late under an estimate that was far too low, so there it waits for three misses.

## Sharing

| option | |
| --- | --- |
| wait longer before standing in | no wait is both longer than any relay delay and short enough for a dead sender |
| send the bytes | the receiver would broadcast a commitment on another's word, or need a second way to check one |
| **send the fee and the coins** | chosen: signatures are deterministic, so the receiver's usual path makes the same bytes |

The price is that each replica signs. 10,000 closes with 6 blocks, at 50 to 80 sat/vB and 25 s a block, in simulated time.
The first two rows are from before the present budget rule.

| relay delay | closed after each block | fees, over the least | distinct transactions | sent | rejected |
| --- | --- | --- | --- | --- | --- |
| none | 2,184, 4,368, 6,552, 8,735, 10,000 | 1.26 | 28,161 | 28,161 | 0 |
| 10 s | the same | 1.26 | 28,161 | 140,805 | 0 |
| 10 s, with estimates 2 blocks old | 0, 2,184, 4,367, 6,550, 8,733, 10,000 | 1.35 | 23,450 | 117,250 | 0 |

```sh
cargo test --release -p quorumwatch-claims --test chain relay::study -- --ignored --nocapture
```

Telling the others of every regrouping would loop: two nodes that hold different rivals would undo each other's pools
for ever. So a pool travels with a transaction that was sent, and only the scattering that no mempool explains is announced.

## Their commitment

A child on our anchor costs the going rate, whatever the peer has hung on its own. Replacing costs the whole pin, but wins
against a heavy revoked commitment or a full cluster, so both are priced. The child goes alone, because sending their
commitment with it could be sending a revoked one.

My first version counted the blocks in which we left their close alone as misses, so the first child opened at up to
2,121 sat/vB in a market of 50.

## A full cluster

Core 31 keeps no room for a second child. If our commitment goes out alone because it pays enough, the peer can fill its
cluster at no cost, and a later rise in fees strands the HTLCs. So a commitment with HTLCs at stake always has a child, at
about 180 vB more.

I nearly left this out, because it is no full defence: the peer can replace our commitment with its own, withdraw that
one's child, and relay ours again with a pin. But that costs it a fee and a race against the patrol, where the plain attack was free.
