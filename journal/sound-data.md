# Sound data is never thrown away

## The problem

The store took every surprise for damage, and its answer to damage was to drop files. Runs with real processes and file systems showed what that costs when five replicas meet the same surprise.

| fault | before | after |
| --- | --- | --- |
| One `EIO` on a history file, at the start of each replica | The file was deleted, and 0 of 10 cheats were fully punished | 10 of 10 |
| A list of checksums left beside the tables | Five stores set aside, and a cheat kept 3 to 9 million sat | Nothing set aside or lost |
| A disk mounted over a running replica's folder | It answered for 4 s, and wrote into the other disk | No answer, and no file changed |
| A bad sector in log that nothing needed, on three replicas | They exited in a loop | No exit, and a penalty in 1 block |
| 600 channels of 300 HTLCs closed on full disks | 324 and 528 froze, in two runs | 600, in 2.6 s |
| Every value freed on full disks | They could stay full for good | `records/` went from 386 MiB to 0 |

The simulator had missed them because its disk could not fail a read. It now can, and has unreadable sectors. Only the chosen designs were built, so the options below have no numbers of their own.

## Telling a bad sector from a hiccup

| option | why not |
| --- | --- |
| Exit on any error, and let the next start try again | A real bad sector then stops the replica for good |
| Try three times | An outage of the path to the disk lasts seconds, and would still delete files |
| Keep each dropped file, and take it back if it reads later | It needs no waiting, but its logic belongs to one engine, and it reads a bad sector for ever |
| **Give a block up only after seconds, and only while other files read** | Chosen |

One reader makes that decision. The engine never does: when it meets an error, it is handed a copy in memory with zeros for what stayed unreadable, and its own checksums do the rest.
The limits of 3 s and 20 s are judgement, not measurement. An error that picks out the same rows on all five replicas for longer than that still loses them.

## What a damaged store keeps

A store with a bad block in its records or log used to be set aside whole, history and all. It now keeps what it can read and counts as lost, which is a state that the rejoin already knew from old disks, so no safety rule changed.

Changes are not replayed onto a channel whose newest record may be missing. A `Settle` names no update, and on an older record it would mark the wrong tail as saved.

Vouching for the undamaged channels alone would let a cluster survive a blackout with different bad blocks on three disks. That changes the rejoin's rule, and was not attempted.

## Checking before listening

A replica used to listen before it had searched its spare segments, to shorten a blackout. In that window it helped peers rejoin from a log that it would later find to be cut, and a revoked state was broadcast.
Holding back only the pages would have kept a second path through the start for almost no gain, since the pages were what the peers were waiting for. Every check is now made first. The cost on a slow disk was not measured again.

## A swapped folder

Checking the folder's name before each write leaves a window, in which the engine can replace the other disk's manifest. Its paths cannot be made relative to a descriptor, so it is given `/proc/self/fd/N`, which the kernel resolves to the folder that was locked.

## Room to freeze

A freeze logged the state once for the choice, again for the certificate, and twice for each copy of a peer's record. Any multiple of the records is too small for enough duels, and 40,000 full channels would need gigabytes for each multiple.
So the log names a state that the record already holds by its digest. The reserve keeps room for one copy, for a replica that lags.

A checkpoint that carries the frees may not fit, and a merge needs room for everything that is live. But a value is a register, so the table may safely be ahead of its checkpoint for it. Frees are committed alone, and files are rewritten one at a time.

## Wrong guesses

- I read each segment's header with brief patience, and searched the spares afterwards. A header that failed and then passed made a whole frame look like a torn end. The test that fails each read in turn found it.
- The fix for a damaged footer looked like a change of one version number. The engine did not compile against it, and had to be raised too.
- Dropping `RequiresMountsFor=` from the unit is not enough, because `StateDirectory=` implies it.
