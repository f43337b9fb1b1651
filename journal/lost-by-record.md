# A damaged store is lost only for the records that the damage reached

**The problem.** [Three bad blocks](bugs/three-bad-blocks-stop-cluster.md) stopped a cluster for good, though each took only 64 KiB of records and every record was left on four disks.

**The rule.** A rescue stores the ranges of records that it could not read. The comparison of five goes ahead if no record lies in the loss of three stores.
In every other respect the store is lost as before. It has ranges only if its log and its checkpoint's head are sound, and its durable witness passes it.

| option | why not |
| --- | --- |
| Count the lost stores for each page of a rejoin. | A page has up to 65,536 channels, so three different blocks would mostly share one. |
| Serve the other channels where three ranges meet. | A replica would stay half rejoined for ever, and the cluster may have lost data, after which it only salvages. |
| Ask for no `replace`, since the real disk is known to be there. | That word also says that no other machine is an image. Two bad blocks and one image can hide an update. |
| Keep the ranges in `Meta`. | It would enlarge every change on an update's path. `Meta` has one byte that says whether they count, and they have a key of their own. |
| Begin a new log, as other rescues do. | By reading: history is committed first, so a crash before the records' commit would look like lost frames, and cost the whole store. |

**What was checked.** The model came first. It has 4,154 states, and breaks without any one of its eight rules. On real processes, the only three holders of 24 updates each got a bad block.
With different blocks the cluster resumed with every update, across a second blackout. With the same block it refused.

In 1,000 simulator seeds, 20 had such a blackout and 10 rejoined beside three damaged stores, with no failure. Without the count for each record, two of them lost an update.

**What stays.** A range is the gap between two readable keys, so three ranges can meet where no record was. The head lies in the first block of the newest file, and damage there costs the whole store.
So does a file that fails its checksum while each of its blocks passes, as after a misdirected write.
