# Many nodes on one cluster

## The problem

One LDK node slows down from about 1,000 channels, so 40,000 channels take forty nodes. With a cluster for each, they need forty fee wallets,
a dead disk takes forty repairs, and 1,000 nodes would take 5,000 processes.

## The designs that were weighed

| design | for | against |
| --- | --- | --- |
| A cluster for each node, on shared machines | It needs no change, and [was built first](fleet.md). | The reserve, the repairs, and a flush for each cluster where one would do. |
| A gateway that multiplexes nodes onto one writer | No new format. | It sees every node's secrets, its failure stops them all, and one node's takeover would have to be told apart inside one epoch. |
| One node over several groups of five | It would take one node past one cluster's rate. | It needs a feed of preimages and one epoch over all groups, and no real node comes near one cluster's rate. |
| **One cluster that knows of nodes** | One reserve, one repair, and shared flushes. | Every table and limit that was global must become a node's own. |

Only the first and the last were built. The other two were weighed on paper.

## Naming a channel

A node may choose any 64-bit id, so two nodes can choose the same.

| option | outcome |
| --- | --- |
| Some bits of the id name the node | The first node's stored ids are random over all 64 bits, so some would fall into another node's range. |
| Each writer permutes its ids, and a record names its owner | Ownership would depend on stored state. Two nodes could race to open one id under epochs that do not order each other, and a freeze could then choose the wrong node's tail. |
| **A name is a node and an id** | Ownership is a comparison that needs no state, and keys and digests cover the node. It touched about 240 files. |

The first node's names encode as their eight bytes, so no stored byte, key or digest changed. Any other name is a reserved random word, the node and the id.
A node's number is a hash of its name, so adding one needs no agreement among the replicas.

## Epochs

This was built twice. The first build is in the history as "Keep the unreleased work on many nodes in the history". It gave added nodes three carriers of their own: a field in pongs, one in the answer to a look, and one in pages.
The second puts the node into every message's head, beside the epoch that was there already. The first node's rules then hold for all, and only pages carry more: the whole table, which is 32 KB at 1,000 nodes.
The shell overwrites a client's field from its certificate, so a simulator needs no new call.

The table is stored in the checkpoint's head. As records of their own, promises could have vanished in a damaged range of a store that still counted for everything else.

Removal is a last epoch that no writer can follow. That needed no new agreement: a majority that has promised it shuts the node out by the rule that fences any writer.
The model of the first build found two faults in it, and each has a test and a mutant.

| fault | a shortest run | now |
| --- | --- | --- |
| `node remove` counted any three replicas. | One confirms, loses its disk and rejoins from three that have not heard. Two more confirm, and the old writer still has a majority. | It takes three trusted replicas with one vector, like any vote. |
| A replica that had missed the removal checked an order to close only by the epoch that the order named. | The removed node names none. | The order is checked for the removal after its look. |

The simulator had passed 34,000 seeds with both, so it does not reach them by itself.

## What had been written for one node

| rule | with a second node | now |
| --- | --- | --- |
| A rejoin drops a lone tail once a later epoch is promised. | Any node's restart would drop another's tail. | It goes by the promise of the tail's node. Late tails and vetoes do too. |
| A store that trips makes the writer take a new epoch. | Other writers would keep what they had read of the restored stores. | Every node's promise leaps. |
| A replica that suspects a loss votes on no freeze until it has looked. | A node can leave any replica out of an update and then show it the proof, again and again, which holds every node's closes. | A node whose suspicion came to nothing holds only its own for 10 s. Holding only its own always was simpler, but gave up the guard just after a real restore. |
| `fee-wallet withdraw` sizes the reserve by the count of channels in `status`. | A node's bundle is told only its own count. | It takes the operator's bundle. |
| `close` adds the closes under way to its estimate. | It saw only one node's. | It lists every node that has any. |
| A start reads the checkpoint on several threads, split by the first byte of the key. | All added nodes' keys begin alike, so one thread read them all. | Each node's range is split. |

## Keys

An added node's keys all derive through one secret, so that the node could one day be handed to another cluster with nothing else.
Its peers' commitments pay fixed keys, which must be searched for on the chain without any record. The first node's thousand take 15 ms to derive. These figures scale that, and were not measured.

| option, at 1,000 nodes | derivations at a start | the scan's request |
| --- | --- | --- |
| all nodes share the first node's keys | 15 ms | 80 KB, but a node that moved would take every node's balances along |
| 1,000 for each | 15 s | 80 MB |
| **16 for each added node** | 0.25 s | 1.3 MB |

The price is that more of one node's forced closes share an address. A replica derives a node's 16 when it first knows of the node.

## The gateway's name

The first build also gave every added node's certificate the name `node.quorumwatch`, so that no client had to change. But one node could then pose as another's gateway, and answer that its updates were saved. Each now has only its own name.

## The model of vain suspicions

Its first property said that a true proof from a node that has not been wrong holds every node's closes. The search broke that in seven steps: the true proof comes during the look for a vain one on the same channel,
and holds only its own node's closes once that look has ended. A replica cannot tell that from a node that renews a vain proof during each look, so the rule stays, and the property now counts such a node as wrong.
The gap lasts until the next look ends, which begins 100 ms later. It does not exist in the minute after a rejoin.
