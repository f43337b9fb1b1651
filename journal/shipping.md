# Replacing a replica at the disk's rate

## The problem

An empty replica copied an aged store at about 37 MB a second, so a terabyte took eight hours, during which the cluster could bear one failure less.
Each row was decoded, sent in a page of 16,384 HTLCs, logged, written to the young table and then moved to its channel's file. The aim was 80% of what the slower of disk and line can carry, with the updates' p99 within 1.5 times.

## The options

| design | verdict |
| --- | --- |
| More and larger fetches | Not built. Each row still costs the taker about a microsecond and three writes. In a profile its checkpoints and moves took 18 s of CPU in 20. |
| Vote first, and mend all of history as a gap afterwards | Not built. It would be trusted in seconds, but would hold states whose penalties it cannot make. |
| Copy the archive's files before the rejoin, outside the protocol | Not built. It would need its own rules for gaps, pruning and restarts. |
| The sender packs every row into new pages | Kept only for the edges of a shipment, and for rows outside the archive. It needs no rule for when pages are complete, but decodes each row on a machine that serves updates. |
| **The sender ships pages as they lie** | Chosen. |

Shipped rows are in no log. A history folder from before them would have passed for whole until the next checkpoint, so the log names the catalog's generation. That is a new kind of record, in disk format 5. Only a replica that is trusted for the channel ships it, since a doubted one may hold a fork.

## The first build, on separate machines

Five 8-core virtual machines in three zones held 150 million HTLCs of 40,000 channels, which is 5.4 GB. Half were on 400 channels, and the other files had about 65 KB each. The senders' caches were dropped before each run, and 3,000 updates a second went on.
With nothing else running, the taker's disk wrote 209 and 229 MB a second, and its line brought 277 and 270 from four peers.

| build | until ready, s | MB/s over all | MB/s in the first 12 s | the updates' p99 meanwhile; in the 10 s before, ms |
| --- | --- | --- | --- | --- |
| 0.3.0, stopped after 20 s | | 86, of the young table's larger rows | | |
| shipments, stopped after 60 s | | 90, 88 | 213, 202 | |
| and facts fetch no unknown channel | 36, 38 | 150, 142 | 200, 191 | 31, 29; 39, 31 |
| and four files at a time | 37, 33, over 60 | 147, 162, 82 | 193, 194, 223 | 15, 10, 18; 20, 12, 15 |

A p99 is the median of those of each 2 s. The busy channels are asked for first, so the first 12 s are mostly long files, and reach 83 to 97% of the disk's better figure. **Over the whole store the aim is missed**, at 36 to 71%.
The rest are short files, each of which costs a request, a search of the sender's young table, a new file and a flush. A store of months has megabytes for each channel, so it should run at the first rate, but that is extrapolated.

Writing four files at a time gained nothing that shows, so the taker's files were not the limit. Its thread that reads connections was 60% busy. I did not find why the last run slowed down after 12 s.
Its senders had by then served for five minutes, so a fuller young table is a suspect.

## Stores of 6 GB, on one machine

The aim is now 150 MB a second, with the p99 at most doubled. These are single runs of `testing/lab/examples/rebuild.rs`, with a debug build and 300 updates a second, on a machine whose load was 50 to 220. The senders read from memory. Other programs used the same disk.

| store | where | MB/s | p99 before, and meanwhile, ms |
| --- | --- | --- | --- |
| 2 GB of history | all five on one disk | 313 | 11, 17 |
| 6 GB of history | all five on one disk | 295 | 6.5, **877** |
| 6 GB of history | the taker alone on the disk | 570 | 8.2, 17.5 |
| 2 GB of values, flushed 256 KiB at a time | all five on one disk | 121; 112 | 13, 12; 6.8, 13 |
| 2 GB of values, 2 MiB at a time and no pauses while the store is lost | all five on one disk | 185 | 2.6, **7.9** |
| 6 GB of values, the same | the taker alone on the disk | **134**; 163 | 11, **43**; 6.9, 13 |

The slower run of 6 GB of values had the store's own tests beside it. I did not profile the stall of 877 ms. The four unpaced movers probably held up the other replicas' flushes in the file system's journal, which would also delay another cell's replica on the taker's disk.

Values still pass through the log, so each byte is written twice, and a disk needs over 300 MB a second to meet the aim. Writing copies straight to their files was not built.

## Pacing on a shared disk

The movers now [flush as they go, and pause](bugs/rebuild-stalls-a-shared-disk.md). These are single runs as above, with 2 GB and all five on one disk, at a load of 25 to 155.

| store | design | MB/s | p99 before, and meanwhile, ms | longest meanwhile, ms |
| --- | --- | --- | --- | --- |
| history | four movers, 4 MiB each, no pauses | 247; 424 | 13, 26; 3.7, 8.8 | 77; 26 |
| | one mover, 2 MiB, pauses ("Take shipments with one paced mover") | **69** | 9.3, 14 | 36 |
| | **four movers, 512 KiB each, pauses** | 292; 337 | 32, 13; 2.0, **5.5** | 18; 19 |
| values | 2 MiB, no pauses | 134 | 8.7, 14 | 113 |
| | **2 MiB, pauses** | 183 | 22, 4.7 | 41 |

The load moves these figures as much as the designs do. They show that pacing keeps the rate, but not that the p99 at most doubles: in the quietest run it did not. The stall of 877 ms came in no run of 2 GB.
I expected one mover to do, since four had gained nothing on separate machines.

One later run had an optimised build, a quiet 32-core machine and 1,000 updates a second. With all five on one disk, 6 GB of history was rebuilt at 410 MB a second, and the p99 rose from 4.4 to 5.1 ms. Values were not run again.

## Wrong guesses

- I expected the first build to ship everything. But each revocation for a channel that the taker lacked made it fetch that channel at once, row by row, and under load that was a large part of the store.
- A peer that timed out was at first asked again after every success elsewhere, so one hung disk cost each shipment a timeout.
- A failed write at first ended the process from inside the job, which also ended the simulator without a word. It now stops the store in the usual way.

The simulator's channels are too short to be shipped. So half of its starts lower the two thresholds to 2 and 4 updates.
