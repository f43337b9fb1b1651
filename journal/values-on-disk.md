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

An answer about a value is present, absent or unknown. At first an answer stopped short of an unreadable value, and a holder forgot a put that all four peers lacked, and counted as lost. That [lost saved values](bugs/read-errors-forget-values.md) and [held up rejoins](bugs/lost-value-holds-every-rejoin.md). Now a peer names what it cannot read, and says whether it is trusted, whole or lost. `testing/model/src/lost_values.rs` has the rules.

| a rejoin that gets no bytes | verdict |
| --- | --- |
| Waits | One value stops every node after three replacements |
| Passes over the put | In the model, a read misses a saved put |
| Always takes the stamp | On paper, after a blackout one bad block under an unsaved put displaces the saved bytes on all five |
| Takes it only from three holders | It waits for good beside two |
| **Takes it if holders and lost stores make three, and otherwise the put before** | Chosen. Unless three trusted peers lack the put, it waits while a lone holder's reads only fail: the model loses a put beside two images otherwise |

A put that was never saved, and is damaged, would stop every read for good, so its holder must forget it. Counting as lost for that was simple, but three holders of three such puts would stop the cluster. The holder now takes a new life, which voids its vote. It then hears three trusted peers again, and takes the put before in the same flush. Catching up takes no bare stamp: it goes on, and keeps asking for the bytes.

History had the same bugs, so each was tried on values. A peer's failed read counted as no rows, and one gap that nobody could fill hid the others. Values had the second: only the first 256 damaged ones were ever named. They now take turns.

## Each node's part

A replica puts the node of the asker's certificate into every name of a value, so there is no check to forget. The first node's names are stored as before.

| rule for a node's quota | verdict |
| --- | --- |
| An equal part of half the room | The first build's. On paper, adding ten idle nodes beside one with 1 GiB on a disk of 20 GB stops that one. That build also told LDK's store the quota, so it would have closed its largest channels |
| 4 GiB for each | Two nodes could fill a small disk, which stops every update |
| An equal part, or up to 4 GiB while half of the whole is unused | Two nodes could take 150% of 4 GiB, and [four that were added in turn](bugs/quotas-of-values-exceed-the-disk.md) 104% of 400 GiB |
| **The same, within two thirds of what the others leave of three quarters** | Chosen. A hard limit is at most five quarters of a quota, so it fits too. The largest nodes stop first |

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
