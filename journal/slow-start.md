# A blackout with one slow disk

Goal: updates and freezes resume within 2 s of the last start, at 3,000 updates/s over 40,000 channels, though one disk allows only 100 operations a second. After a blackout a rejoin needs all five, so everyone waits for that disk.

The figures are from five 4-core EPYC virtual machines in three zones 2 ms apart, and `quorumwatch replay --cluster` with 20 closes a second. Each run had several real power cuts, after 270,000 to 800,000 updates, and all five were started together with cold caches. A time runs from the start of the replica with the slow disk until the client has both a saved update and a freeze.

## Where the time went

I traced the system calls of a start and counted the device's requests. On this disk a read of any kind, direct ones too, moves at most 1.2 MiB for each operation. A flush takes about 3 operations, or 9 if the file grew. So opening costs 10 ms for each MiB that it reads.

I had guessed at directory flushes and readahead, and neither mattered. The slow store had **180 MB of log**, against the 64 intended. Background work flushed every 256 KiB, which took 200 ms there, so checkpoints hardly moved and each start was slower than the last. Opening also read all of history and every spare segment.

## What was tried

The disk was capped from 15 s before the first cut. Each row adds to the one above.

| | MiB read before listening | open, s | until resumed, s |
| --- | --- | --- | --- |
| before (`12a7a19`) | not counted | 2.4, 2.9, 4.1 | 2.7, 3.6, 5.7 |
| background flushes grow with their cost (`ef7e31f`); history and spares are checked later (`b3189cc`) | 74 to 132 | 1.0 to 1.9 | 2.6 to 2.9 |
| one page for a blackout (`7ceca99`); a slow disk checkpoints and merges sooner (`ebb9f32`) | 66 to 77 | 0.9 to 1.3 | 1.1, 2.0, 2.3, 2.4, 2.6 |
| receipts do not wait for the checks (`4a9d20c`); a late source is asked last (`5df8beb`) | 72 to 86 | 1.0 to 1.1 | 1.19 to 1.31, five cuts |
| doubted until checked (`fe26e83`) | 72 to 77 | 1.0 to 1.1 | 1.17, 1.19, 1.19, 1.27, 1.27 |

**Checking later.** The others need only the slow replica's records, so with no witness it listens before it has checked history and the spares. No check was dropped, nothing uses those files until they pass, and the replica gives no vote before. I decided against letting it vote meanwhile, though that would make opening independent of history's size: a replica with a bad disk would then count as rejoined.

There are two prices. Damage found late ends the process once, where it used to be set aside at the start. And a lost write at the head of a segment shows only through later frames behind it. If the replica restarts before the search, its own new frames may have passed their numbers, and the disk then looks old, not damaged. It rejoins either way.

**The checks then got in the way twice.** At first the store alone enforced the rule, by making the flusher wait at the first vote. A writer's receipt counted as one, so the slow replica spent a second checking while its pages waited behind the flusher. With that fixed, one cut in ten, with the cap set just after it, still took 2.2 s: the peers had their pages, and were waiting for copies. The replica now stays doubted until the checks pass, and the store's rule is a backstop.

**Less to read.** Checkpointing and merging sooner on every disk would write about 2.4 times as much in the background, by my estimate, and background writes are the fast disks' tail. So only a disk with slow flushes does it. LZ4 shrank real record files by 24%, which did not seem worth its CPU at 30,000 updates/s, and I did not build it. Writing the whole image as each checkpoint would be cheaper than either at this size, but the engine has no call to drop the older runs.

## Still open

- **A disk that turns slow only during the blackout** has up to 150 MiB to read. With the cap set after each cut, service resumed in 1.28, 1.35, 1.39, 1.70 and 1.97 s.
- If only the slow replica holds a state that the others need, they wait for its history to be checked.
- Every start checks all of history before its first vote, on any disk, and history grows without bound. [store-speed.md](store-speed.md#starting) later bounded that check.
- The slow replica is itself trusted 2.5 to 5 s after its start. The others do not wait for that.
- Resumed is not caught up. Four cores take 2 to 3 s more to clear the 27,000 updates that waited.
