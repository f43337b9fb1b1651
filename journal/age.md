# History that does not slow down with age

## The problem

Every figure so far came from a young cluster. Aged to 181 million updates, 0.2.0 lost nothing, but stopped on all five replicas at once.

| at 8304a1b | what happened | cause |
| --- | --- | --- |
| 12 channels of 15 million updates are pruned | Nothing was saved for 35 s, and the room did not come back | One checkpoint deleted every row singly, and the log waited for it |
| A table with the files of 1.4 TB | One merge took 107 s to choose | The engine tries every window of a level's files under its lock |
| A start with the files of 1.2 TB | 30 s | Every file is opened, twice |
| A penalty for an HTLC pending over 15 million updates | 21 to 37 s | It read every row since that HTLC began |

## The roofline

History is written once, read only for a cheat or a copy, and dropped a channel at a time.

| cost | least possible | reached |
| --- | --- | --- |
| bytes kept for an HTLC | 32 for the hash and about 2 for the rest. 22 with the hash's RIPEMD-160 | 35 |
| bytes written for an HTLC | 35. But a checkpoint brings a quiet channel one row and a disk writes 4 KiB, so rows must wait somewhere else first: 49 and 35 | 153 |
| pruning | One `unlink` for a channel, and no read | That, and one emptying of the young table |
| a start | One list with an entry for each channel: 2.3 MB | That, and verifying a young table of at most 256 MiB |
| finding a row | One read with an index in memory, which at 15 TB has 3,700 million pages | 22 reads by bisection in a file of 19 GB, and no index |

At 3,000 HTLCs a second, 153 bytes are 0.46 MB/s and 2.6 µs are under 1% of a core. The gap to 84 bytes is the rows that wait for a full page being written again. It is not worth closing.

## The options

| design | verdict |
| --- | --- |
| One merged table with 256 MiB files, range deletion, and a merge filter for what is left of pruned channels | Built as 8f71dab, on `lsm-tree`'s `drop_range`. It lost |
| The same on RocksDB, with range tombstones | Not built. It rewrites rows in the same way, and its reads would bypass the store's [rules for failed reads](sound-data.md) |
| A file for each span of time, never merged | Not built. A channel's rows would lie in thousands of files, and pruning would free nothing without rewriting them all |
| Appending each checkpoint straight to the channels' files | Not built. It takes 27,000 flushes for a checkpoint, and writes over sectors that hold older rows |
| **A small young table, and a file for each channel** | Chosen |

The young table is the old one with its merges taken out. So its salvage stays as it was, a small store of an earlier release needs no move, and the simulator's table stands for both parts. The price is that the simulator does not run the archive's own code. Tests on real files do.

## The two that were built

`cargo run --release -p quorumwatch-store --example age -- --checkpoints 720` gave both the same rows: 40,000 channels, with half of the HTLCs on 400. It ran on tmpfs with a load of 100 to 150 on 32 cores, so trust the bytes and the CPU time more than the waits.

![Each cost against age](age.svg)

| after 40.5 million HTLCs | merged table, as committed | the same, merging 48 runs at a time in place of 8 | a file for each channel |
| --- | --- | --- | --- |
| size | 1,966 MB | 1,970 MB | 1,471 MB |
| bytes written for an HTLC, over the last 8 million | 2,447 | 493 | 156 |
| the same over the second 8 million | 836 | 184 | 163 |
| CPU for an HTLC | 27.9 µs | 7.7 µs | 2.6 µs |
| longest merge or move | 26 s | 52 s | 5.0 s |

The merged table's writes grow until its first level is full, at 2 GB or 12 GB, and each further level adds to them. Its first run was stopped early. Its second reached 805 bytes at 64.8 million HTLCs, and pruning 10,000 channels then gave back nothing at once, since no file lay within one channel. With a file for each channel, 64.8 million HTLCs cost 153 bytes and 2.6 µs each, as 16 million did. Opening took 0.2 to 0.4 s throughout, but for 1.0 s the first time. Pruning 10,000 of the channels then took 4.9 s in the background and 12 ms of a checkpoint, and gave back 618 of 2,363 MB.

That is six hours at 3,000 HTLCs a second. **Anything said of 15 TB is extrapolated.** The store then has the same shape: 40,000 files, the same catalog and the same young table. Only the files are longer, which adds one read to a bisection for each doubling.

## What each change gains by itself

| change | without | with |
| --- | --- | --- |
| The archive in place of merges | 493 bytes and 7.7 µs for an HTLC, and rising | 156 and 2.6, and level |
| Steps in place of keys within a page | 48.7 bytes for an HTLC | 35.7 |
| Flushing 16 files at a time, both runs at once on one busy disk | 72 s for the longest move | 49 s |
| Trying the HTLCs that are still pending, for one that 0.2.0 listed 15 million updates ago | 21 to 37 s | 0.14 s from the block to the penalties, with all 4 outputs taken |
| Rows that list all pending HTLCs | no bound on the rows read | 65,536 HTLCs. Not timed |
| Putting off values and updates when a checkpoint lags | the log waits, and facts and freezes with it | Tested, and not timed |

## Whole clusters

Five replicas took over stores that 0.2.0 had aged, beside 3,000 updates a second on 40,000 channels. The machine had a load of 50 to 150 on 32 cores, and a replica's I/O thread waited for a core for half to four fifths of the time. So these runs show what is right, and **not what the waits are**.

| store | result |
| --- | --- |
| 12 channels of 15 million updates, closed and pruned | No disk hung. History went from 8,723 to 198 MB in about 70 s. All 349,415 answers were right |
| The 81,000 files of 1.4 TB | No disk hung, and all 395,128 answers were right |

The longest waits were 3 to 45 s in these runs, and 25 s in a control with 43 files.

Two more runs had a 32-core machine to themselves, but four clusters on it at once, which used 20 cores on average. That was a mistake: even the young cluster had a p99 of 345 and 428 ms, and waits up to 1.2 s. So these give no ratio to a quiet run. Waits are in ms.

| cluster | first run | second run |
| --- | --- | --- |
| young, on tmpfs: p99; longest wait | 428; 1,156 | 345; 1,197 |
| the 60 s after 12 channels of 15 million updates are pruned, on disk and during the move from 0.2.0's table: p99; longest wait | 286; 1,045 | 215; 705 |
| its history by then, from about 8,850 MB | 194 MB | 4,899 MB |
| a penalty after 15 million updates | 0.12 s | 0.13 s |
| replacing a replica with 31 million HTLCs, on tmpfs; longest wait | 27.8 s; 140 | 30.9 s; 325 |
| from a crash to ready with that history; with a young store | 1.4 s; 1.8 s | 1.3 s; 2.2 s |

The cluster with 81,000 files did not finish within the 140 s that each was given, so a restart in the middle of such a move is not timed.

With one cluster alone on an 8-core machine, both stores stayed under the limit of 3 s. [Performance](earlier-figures.md#old-stores) has those runs, and their controls.

## Penalties

| option | verdict |
| --- | --- |
| Read and hash faster | Each HTLC takes a RIPEMD-160 and three SHA-256 blocks, so 15 million take seconds on any one core, and more next year |
| An index of long-lived HTLCs beside the history | It would need its own copying, mending and pruning |
| Skip pages by their expiries | A peer chooses the expiries |
| **Every 65,536 HTLCs, a row lists all that are pending** | Chosen. It is an ordinary row, so nothing else changes, and 0.2.0 takes it as it is |

A row is therefore no longer the same on every replica during an upgrade. Either version is enough for a penalty.

## Wrong guesses

- The engine's `drop_range` freed nothing at first. It keeps older versions, and their files, until some merge ends.
- It also searches all files for each one that it drops, under a lock that readers need. Copies for peers read history on the workers that check updates, so a step now drops 64 files at most.
- The first upgrade copied the old table's head to the young one while opening. Had the start then failed, 0.2.0 would have found a current head and no rows, and no gap. The head is now written only after the identity.
- A scan took the lock on the list of flaws for every row, and each flush of the log takes it too. On a busy machine the log then waits whenever a move loses its core. Readers now share it. This was found by reading, and not timed.
- The catalog's second copy could fail after the first had been written, and pages that the first listed would then have been written over. The first copy now decides.

## Missed

- **30 bytes for an HTLC.** That needs the hash's RIPEMD-160 in place of the hash, and a replica of 0.2.0 can take only whole hashes. It can be done once no such peer is left, with a new kind of row on the wire. A page's flags have room to say so.
- **Replacing a replica at 80% of the disk's rate.** Copying is as it was, at about a million HTLCs or 37 MB a second. Rows go as pages of 16,384 HTLCs, one request to a peer at a time, and each page passes through the log and the young table. In a profile on a crowded machine no thread was busy: the taker's I/O thread ran 18% of the time and its flusher 9%. So the round trips are the limit. Sending archive pages as they lie would remove both, and needs a new request.
- **Values that do not grow in the replicas' memory.** Nothing was done. An LDK node's monitors still take 245 bytes a payment there.
- **A resolved HTLC in the history of 0.2.0** still costs a penalty a read of every row during which it was pending.
