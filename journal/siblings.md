# Clusters that share block space

## The problem

A fleet has a cluster for each node. On real processes of 0.4.0, with estimates three blocks old, 10,000 closes cost one cluster 3.8 BTC. Two paid 24.8, and about 1,500 were late.

## The options

Each figure is a multiple of the least possible fee, for twelve equal clusters in simulated time. They were tried in a throwaway copy. One cluster pays 1.39.

| rule | fees |
| --- | --- |
| none | 8.33, and 1,265 late |
| recognise each other's transactions | 1.73, and 3,449 late |
| hear each other's backlog | 10.98 |
| both | 1.43 |
| **recognise them, and assume that each has our backlog** | 1.42 |

The last needs no messages, and so no trust or link between clusters.

## As built

| closes in each cluster | fees |
| --- | --- |
| 10,000 | 1.39 |
| 5,000 in two | 1.39, and 4.58 without recognising each other |
| 280 to 3,200 in twelve | 1.48 |
| 8,900, and 100 in eleven | 1.60 |
| none, and about 900 in eleven | 1.45 |

None was late, and a cheat on each cluster was punished within 3 blocks.

A witness does not prove whose coin it spends: anyone can put a sibling's key in one, and so hide a rise in fees. It only decides whether to ask the node for the scripts that the block spent,
which is the whole block as JSON. Following the siblings' coins instead would take a scan of each wallet at every start.

The addresses are in a file of their own, because `init` would lose an operator's comments in rewriting the cluster files, and one file then serves the whole fleet.

Siblings' penalties and sweeps spend no fee coin, and are [known by the address that they pay](bugs/siblings-penalties-outbid-each-other.md).

A cluster cannot see what its siblings bid. So after a block that is half theirs, a penalty or an HTLC at risk opens at three times the going rate. So do up to 200 closes that were ordered within fewer than 6 blocks, for their last block.
