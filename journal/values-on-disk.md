# Values on disk

## The problem

Each replica held the node's values in memory, and an LDK monitor grows by 245 bytes with every payment. The limit of 4 GiB came after 17 million payments, and the node closed its oldest channels before that. Shared by 84 nodes it would give each 49 MiB, and one router grew from 8 to 23 MB in 21 minutes.

## The options

| option | verdict |
| --- | --- |
| Drop revoked commitments from the stored monitors, since the cluster does the penalties | It would end the growth itself. But LDK 0.2.9 panics on an HTLC transaction of a revoked commitment that it has no entry for, so a cheater could stop the node at every start |
| Leave the bytes in the records table, and read them from there | A start reads that table whole, and each merge rewrites it and needs as much room again |
| A file for each value | A checkpoint holds thousands of small commits, and each would take a flush |
| The engine's own separation of keys and values | Its files would bypass the store's [rules for failed reads](sound-data.md), and the simulator would not run them |
| **Files that a checkpoint writes once, with each value's place in the records table** | Chosen. The index and the tidying are plain code over four calls of the disk, so the simulator runs them |

A put's path did not change: it is logged and answered as before. A fetch is now a job that follows the flush, so the core's lock is never held over the disk.

## Damage

Memory used to mend a damaged value. Now the bytes come from a peer, while the replica goes on listing the stamp and keeps its trust. Counting the store as lost at once would have been simpler, but one bad sector on each of three disks would then stop the cluster.

An answer to a fetch says how many ids it covers, and a rejoin takes a covered id with no value for one that the peer lacks. So an answer stops short of an unreadable value.

A put that reached one replica alone, and is damaged there, would stop every read for good. Once all four peers have shown that they lack it, the replica forgets it. Its vote may still be in flight, so it counts as lost and rejoins, as after damage to its log.
That adds no rule to the model: it is a store that loses data and knows it.

A value that was damaged on all its holders [held up every rejoin](bugs/lost-value-holds-every-rejoin.md). The first four rows are searches of `testing/model/src/lost_values.rs`.

| what the rejoin does | verdict |
| --- | --- |
| Passes over the value | After a few replacements a majority lists no stamp, and a read calls a saved value absent |
| Takes the stamp on three peers' word | The store is trusted while the fourth has the last copy, which may be replaced next |
| Takes it after a silence, as with a gap in history | The same, when that peer's reads fail for a while |
| **Takes it once all four have said that they have no bytes** | Chosen. It needs one answer, one log entry and one form of record |
| The same, however few hold the stamp | A lone put would get a second holder and never be forgotten, so it takes two |

At first only a rejoin took a bare stamp, since I thought that nothing waited for a trusted replica. But its catch-up asks for no more changes until it has all that were listed, so it stalled for good.
It now takes the stamp if three peers hold it. With two the put may be unsaved, so it keeps its older bytes and follows the other two.

A random search of 378 runs of puts, damage, reboots and replacements found the price of that rule. If an unacknowledged put is damaged on its only two holders, any rejoin makes a third holder. The other replicas then give up their sound copies of the put before it, although that was the last one acknowledged.
Nor may a rejoin pass over it: the rejoining store may have been the third holder of a saved put, and a read of the older bytes would then be a silent rollback. A stall is better than either, so a rejoin too now needs three holders, and [waits if there are two](bugs/put-damaged-on-two-holds-a-rejoin.md). No read in those runs gave an older value. The search also found [a rejoin that never ended](bugs/two-damaged-puts-hold-every-rejoin.md).

In one run on real sockets and disks, 10 of 600 values were damaged on all five replicas and 131 on two. All five were then emptied in turn, and each was trusted after 1.6 to 6.4 s. The 14,544 puts meanwhile were all saved, and every value read back right once the ten had been put again.

## Each node's part

A replica puts the node of the asker's certificate into every name of a value, so there is no check to forget. The first node's names are stored as before.

| rule for a node's quota | verdict |
| --- | --- |
| An equal part of half the room | The first build's. On paper, adding ten idle nodes beside one with 1 GiB on a disk of 20 GB stops that one. That build also told LDK's store the quota, so it would have closed its largest channels |
| 4 GiB for each | Two nodes could fill a small disk, which stops every update |
| An equal part, or up to 4 GiB while half of the whole is unused | I took this to stay within three quarters of the room. But two nodes could take 150% of 4 GiB, and [four that were added in turn](bugs/quotas-of-values-exceed-the-disk.md) 104% of 400 GiB |
| The same, within what the others leave of three quarters | On paper, all nodes then stop at once, however small, and their reserves reach into the last quarter |
| **The same, within two thirds of that** | Chosen. A hard limit is at most five quarters of a quota, so it fits too. The largest nodes stop first |

A lone node's values now stop growing once they equal the free space, even below 4 GiB. On a disk that other data is filling, an LDK node therefore waits for room sooner than it did.

LDK's store still goes by 4 GiB, so no other node can make it close a channel. If the cluster refuses it sooner, it stops forwarding and raises an alarm.

## Figures

These are of the first build, with five replicas on one busy 32-core machine, with values of 64 KiB. These are single runs.

| values | a replica's memory |
| --- | --- |
| 310 MiB, on 0.3.0 | 362 to 409 MiB |
| 324 MiB, after a rolling upgrade | 88 to 207 MiB |
| 636 MiB | 125 to 280 MiB |
| 1,261 MiB | 166 to 314 MiB, and 112 to 193 a few seconds later |

What is left is the puts since the last checkpoint, and what the allocator has yet to return. A restart with 1,261 MiB took 1.1 s, and reading it all 1.5 s. A million ids take about 300 MiB and add 2 s to a start, so the index grows by about one byte for each payment.

| fault | at first | after the fix |
| --- | --- | --- |
| One replica's `values/` is deleted, with 636 MiB in it: time to mend | over 150 s, as it fetched once for each tick of a resting replica | 4 s |
| Reading all values meanwhile, with 10 flipped bits on each replica as well | 20 s, as every page waited for that replica | 9 s, against 3 s with the flipped bits alone and 0.7 s with no damage |

With 6 GB of values, the `rebuild` example's replicas started in 0.6 to 0.9 s with 81 to 103 MiB, against 49 MiB when empty. One that copied them all peaked at 382 MiB. Those stores lay in memory, and the build was a debug one.

## Missed

The node itself still holds every monitor in memory, twice, because LDK does. So its store stays at 4 GiB, and only the count of nodes and other clients gain.
