# Many nodes on one cluster

## The problem

One LDK node slows down from about 1,000 channels, so 40,000 channels take forty nodes. With a cluster for each, they need three times the fee reserve of one cluster (110 BTC against 37.5),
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

Each added node has an entry with its promised and announced epochs. Every page of a rejoin carries the whole table, which is 32 KB at 1,000 nodes, so the first page restores every promise, as it always did for the first node.
The answer to a look or a seal carries the announced epoch of the channel's node, so a replica that missed a takeover still refuses the old writer's close.

Removal is a last epoch that no writer can follow. That needed no new agreement: a majority that has promised it shuts the node out by the rule that fences any writer.

An earlier release would misread a long name as a short one followed by other fields. So its answers about such a channel never count, and it is given no page once the table has an entry.

## Checking the epochs

The rules above were built first and modelled afterwards. A second reader went through them for the model, and suspected three faults. The model showed the first two, and each now has a test.

| fault | a shortest run | now |
| --- | --- | --- |
| `node remove` counted any three replicas. | One confirms, loses its disk and rejoins from three that have not heard. Two more confirm, and the old writer still has a majority. An excluded replica's word fails likewise. | It takes three trusted replicas with one vector, like any vote. |
| A replica that had missed the removal checked an order to close only by the epoch that the order named. | The removed node names none. | The order is checked for the removal after its look. |
| After a blackout, any node's receipts ended [the wait](proofs.md#waiting-for-the-receipts) for all. | An idle node's receipts are current on stores that have lost another's updates. | Each node's channels wait for its own. |

Pongs would have mended the first two within a round of the table, which takes about a minute at 1,000 nodes. The simulator passed 34,000 seeds before these fixes, a third of them with several nodes, so it does not reach them by itself.

The next 290,000 seeds found a fourth, in 81247641 and 81442677. A replica that had not heard of a node, or had heard of its removal, was counted among those that refuse a true fact. It is now counted apart.

## Values and the disks

A value is named by its node and its id, as a channel is, but a writer never says its node. The replica adds the connection's node to each id that comes in, and takes it off each that goes out. So no client changed, and no request can name another node's value.

The room could have been shared by use, which wastes none. But the first node to grow would then take what a later one needs, and an LDK node that meets its quota closes channels. Equal parts waste the room of small nodes, and need no account but a count of nodes.

## The fee wallet

A forward cannot be taken back, and each writer admits them for up to a second before a replica measures them. These ways to share the cover were weighed on paper, and the last was built.

| option | |
| --- | --- |
| one cover for all, as before | One node's flood stops every node's forwards, and all writers can spend the same room at once. |
| equal parts | A large node among 999 idle ones gets a thousandth. |
| parts by channels | A node with one channel among 40,000 has room for about one forward at 50 sat/vB. |
| each may take half of what is free, as switches share a buffer | It needs no count of nodes, but forty writers that all take that half within one measure promise the wallet twenty times. |
| **half in equal parts, and the rest offered by channels** | The parts add up to the wallet, and a lone node keeps all of it. A newcomer's part can exceed that sum by a quarter. |

The cover does not limit ordered closes or payments to a node, so coins are shared too: when they run short, a node's claims past its max-min share go last.

Preimages needed no change. They were already saved only on channels that have their hash, and events already follow the channel's node.

Several clusters cannot share a plan. With stale estimates two of them each see spare blocks, wait out a dear one, and together are 1,268 closes late, where one cluster with the same 10,000 is in time. That is a reason to put nodes on one cluster.

## Fairness and idleness

One node's duties stood in one queue with every other's, and a writer's window lets that queue grow to 200 ms. Nodes now take turns at the workers by deficit round robin, counted in signatures, and at the sockets by one read each.
A fixed share of the reading thread for each node was weighed, and not built: a tiny neighbour would have halved what a large node can do.

What a node costs when it does little was counted, and not timed:

| for 1,000 nodes with three updates a second each | before | now |
| --- | --- | --- |
| pings that reach a replica each second | 20,000, since each call ended the writer's rest | 4,000 |
| connections to a replica | 3,000 | 1,000 |
| certificates that a replica verifies each second | 600 | 3 |
| threads in a process that runs all the writers, on 8 cores | 3,000 | 24 |

Five 8-core virtual machines in three zones ran the replicas at ced0cbc. A sixth played 40 nodes at 3,000 updates a second in all, and a seventh the bad node. The table has the waits of the 40, in ms, in the order of the runs. All of their answers were checked.

| the bad node | seconds | p50 | p99 |
| --- | --- | --- | --- |
| offers 36,000 a second, of which about 15,000 are saved | 60 | 12 | 29 |
| restarts 20 times a second. The player itself ran 21 ms late at p99 | 60 | 20 | 120 |
| none | 15 | 11 | 43 |
| restarts | 15 | 12 | 40 |
| offers 30,000 | 15 | 16 | 49 |
| the same, with four workers to a replica and not eight | 15 | 17 | 51 |
| none | 15 | 17 | 59 |
| restarts | 15 | 14 | 66 |

**The aim of 25 ms is missed, but so it is with no bad node.** The player's machine lost 6 to 23% of its time to its host, and its reading threads waited for a core longer than they ran. Beside its neighbouring runs, a bad node changes the p99 by less than the hosts do, while its own updates wait for 15 s and more.
In the long flood two replicas had 15% of their cores idle, and their reading threads waited for a core for a quarter of the time. Keeping cores free by halving the workers was the second design, and gained nothing. No build without the turns was measured.

## Playing and judging many nodes

Both checkers took a stall to be a time in which nothing at all was saved, so one node's saves would have hidden another's starvation, and one node's restart would have excused it. They now judge each node by its own saves and restarts.
The player gives all nodes the same channel ids, so any mix-up of two nodes' channels shows as a wrong answer.

## The packets of many writers

The runs are on five 8-core virtual machines in three zones. Each machine's traffic passes through a tunnel with one thread, which makes a packet dear. The hosts were full, and one configuration gave a p99 of 31 ms and, five minutes later, of 154.
So only neighbouring runs compare, and the trials of 6 s below were each run once. The [manual](../docs/performance.md#many-nodes) has the runs of a minute.

**Forty nodes.** One writer at 16,000 updates a second sends 0.08 times for each update. Forty sent 1.65 times, because each judged load by its own 400 a second: its facts went alone, and all five replicas checked each revocation.
From one machine they could not even hold 10,000 a second, since that machine's tunnel used all of its core. Real nodes have their own hosts, so the later runs spread them over four players.

| forty writers, in neighbouring runs | offered | sends for each update | p50 | p99 |
| --- | --- | --- | --- | --- |
| one writer, for comparison | 16,000 | 0.08 | 8.7 | 24 |
| each goes by its own load | 16,000 | 1.65 | 16 | 61 |
| **a pause of up to 3 ms by the reported load, held facts and vouchers** | 16,000 | 0.74 | 11 | 31 |
| on busier hosts, the same | 16,000 | 0.73 | 25 | 154 |
| up to 1.5 ms | 16,000 | 1.02 | 36 | 213 |
| up to 5 ms | 16,000 | 0.48 | 42 | 399 |
| up to 3 ms, with no vouchers | 16,000 | 0.64 | 80 | 1,770 |
| up to 3 ms, with no spare streams | 16,000 | 0.73 | 31 | 214 |
| each goes by its own load | 8,000 | 2.02 | 11 | 32 |
| the pause | 8,000 | 1.58 | 9.5 | 24 |

The vouchers matter most, and the noise hides which pause is best. The counts showed two more wastes at 8,000 a second, which were removed together and not timed apart. Probes of silent streams were 1.4 packets for each update.
And a writer with gaps of over 5 ms sent a receipt in a packet of its own, just before the fact that would have carried it.

**A thousand nodes** first ran out of the 20,000 open files allowed, because each of a writer's 15 dialers held its bundle's folder open. Then, from one machine, they never finished opening their channels.
Once pongs took over 50 ms no writer could rest, so pings rose from 20,000 a second to 85,000, and each lost connection was dialled every 15 ms. With quiet added nodes backing off in both, that run ends with every update saved.
Its p99 is still 2.9 s, because the one tunnel is full. The handshakes had the same shape: when all restarted at once on a busy machine, one node waited 15 s. With random pauses, and the player restarting 48 at a time, the longest wait was 1.9 s on a machine half as busy.

From four machines, a thousand nodes miss the aim of 1.25 times one node's p99. No two of their updates share a packet or a voucher, so each replica's reading thread takes 190 µs for an update where it took 85, and each replica checks each revocation.
The players' own machines spend five times as much CPU on an update. The guess was that pings and the questions that go with them, which are over half of the requests, were the cause.
So the second design let a quiet writer rest for 1 s and not 250 ms. That took only a tenth off the reading threads, and gave a p99 of 15 ms in one run of 25 s, against 17 just before. It was not kept, since a node would also hear of events four times later.
What is left is the price of an update and a fact that travel alone. Holding a quiet node's fact until its next ping would save one of those two packets, and was not tried.
