# The store's spikes, CPU, start and memory

The aims were no spike from background work, less CPU for an update, a vote within 2 s of a crash at a million channels, and those
channels in 1 GiB. The last is missed, and the third is borderline.

Figures are from `examples/bench.rs` with one store, on a quiet 8-core virtual machine with ext4 mounted with `discard`, one run each unless
said otherwise. *Before* is 8d9e8b7, which already scrubs. Both builds had link-time optimisation off.

## The spike ten seconds in

Every run at 30,000 updates/s had one. `--spikes` prints the long waits beside the files that come and go. The first merge of the records ran from 8.0
to 8.7 s, and waits of 5 to 8 ms came each time that a merge's old files were deleted. All five replicas log the same changes, so they all get there together.

A loop of small flushes beside the deletion of four 32 MiB files, 14 times each:

| | longest flush, ms: median | range |
| --- | --- | --- |
| nothing deleted | 0.9 | 0.5 to 3.8 |
| deleted at once | 7.3 | 3.6 to 9.8 |
| cut 4 MiB at a time | 1.9 | 1.3 to 3.3 |

So files are now freed in steps. Replicas also take turns to merge, so that a majority has a quiet disk. A checkpoint waits for its turn only under light
load, since the wait adds to the log that a start replays. The turns' effect has not been measured, and neither change has been timed in a whole cluster.

## CPU

| updates/s, 40,000 channels | µs an update: before | after | p50, ms: before | after | longest, ms: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000, for 120 s | 129 | 135 | 0.2 | 0.2 | 11.3 | 6.5 |
| 30,000, for 12 s | 26 | 18 | 0.6 | 1.1 | 18.4 | 5.0 |
| 60,000, for 12 s | 16 | 13 | 0.5 | 1.2 | 24.8 | 5.6 |

With a million channels at 30,000/s the longest wait is still 15 ms, and the store takes 0.6 to 1.0 cores.

| tried | result |
| --- | --- |
| Hash maps for unflushed records and rows, in place of two trees | The trees' searches had been about a tenth of the flusher. The total did not move (0.85 cores before and 0.86 after), since a quicker flusher just flushes more often |
| Spacing flushes by up to 1 ms under load | All of the gain above, for half a millisecond of median wait |
| Direct writes | 45 to 59 µs of CPU a flush against 58 to 71. Not taken: a restart would then read its log from the disk and not the cache |

I first profiled on an overloaded machine, where flushes were slow and so were few. That pointed at cache misses, and hid that the number of flushes is what counts.

At 3,000/s nearly every update has a flush of its own, and nothing in the store can change that without adding to the wait. Only three replicas need to be quick.
If the writer told the other two to flush every few milliseconds, they might save most of their 130 µs, but the wait would follow the slowest of three disks. That is not built.

## Starting

| a million channels, files in the page cache | before | after |
| --- | --- | --- |
| opening the store | 4.8 s | 1.2 and 1.6 s, in a fresh process with no witness, which leaves the check of history and spares for later |
| one pass over the records in order, on a busy machine | 490 ms | 76 ms |

The table is read by up to 16 threads while another decodes the log. A start used to verify every file, so it grew with history without bound. It now verifies 256 MiB of each table,
which is safe because reads verify their blocks and damaged history [can be mended](disk-faults.md).

A real replica was trusted 1.7, 2.1 and 1.9 s after it was started, with four more and the player on the same 8 cores at 2,000 updates/s. Most of its channels had no HTLC, so full ones will take
longer. It then took up to 9 s to finish comparing a million channels with its peers. Transparent huge pages gave 1.9 s once and 3.8 s once on the busy machine, and were left off.

## Memory

1 GiB is 1,073 bytes a channel, indexes and everything else included. `examples/footprint.rs` in 3a00e5b, after 32 updates a channel:

| a record as | bytes | resident |
| --- | --- | --- |
| shared structs, as now, with the replica's index | | 1,732 |
| its stored encoding in one allocation | 1,273 | 1,430 |
| that with every zero and every repeated run of 8 bytes dropped, which no real packing would reach | 901 | 1,013 |

The rest is keys, hashes and signatures. With the replica's and the chain watcher's indexes, even the last row misses. Packing would also add a decode to most updates and to every walk
over all channels, so it was not built.

Only keeping cold records on the disk would meet the aim. That puts a read under the replica's lock, so a hung disk would stop penalties, and damaged records could no longer be
written again from memory. It was judged not worth those two, and was not tried.
