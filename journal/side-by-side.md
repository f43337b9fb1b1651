# The witness is flushed beside the log

**The problem.** Since [every answer waits for the durable witness](durable-witness.md#every-answer-waits), an update waited for two flushes in turn, after waiting out the two under way. In [the time table](time-table.md) that was 0.9 ms of a p50 of 2.6, and a flusher was free an eighth of the time.

## The options

| design | verdict |
| --- | --- |
| The witness is flushed beside the log's next frame | An update still waits for two. In a trial the p50 rose by 6% at 3,000 a second and 21% at 15,000 |
| Only the witness is flushed, with a ring of frames, and the log every 50 ms | The quickest in a trial, at 0.7 of the p50. A store that loses its power and its witness would lack answers |
| **Both at once, with an encrypted copy of the frame in the witness** | **Chosen.** The log still holds every answer |

A witness that lands alone, with its copy applied, is the state in which both landed. A log that lands alone was always possible. So no new state needs judging, once the copy is applied.

## What each change gains

Builds took four turns of 2 s each, on 10,000 channels with every answer checked. The machine had 32 cores and ran nothing else, and all ten files shared one disk. A cell has the median turn's p50 and p99 in ms, and the best and worst turn's p99. Commit 951d3997 has the switches.

| | 3,000 a second | 15,000 a second |
| --- | --- | --- |
| the yardstick | 1.10, 2.47 (2.3–2.6) | 1.47, 3.59 (3.3–3.9) |
| in turn, and the check of the file's place asks for its times | 2.89, 5.75 (5.2–6.3) | |
| in turn | 2.56, 5.32 (4.8–5.6) | 7.74, 22.6 (18.6–25.7) |
| **side by side** | **2.26, 5.28 (5.0–5.7)** | **8.04, 26.8 (16.0–40.0)** |
| the same, with direct writes to the witness | 2.30, 5.18 (5.0–5.6) | 8.08, 23.6 (14.5–36.6) |
| the same, with the witness's write started before the hand-over | 2.21, 5.45 (4.5–6.1) | 7.26, 20.5 (18.3–38.8) |
| the same, with no spacing of flushes | | 7.27, 20.2 (18.2–41.1) |
| no second thread: start both writes, and flush each in turn | 2.41, 5.21 (4.5–6.0) | 6.71, 20.7 (17.4–28.6) |
| *unsafe limit:* the witness is not flushed | 1.92, 4.92 (4.0–5.4) | |

With a sleep of 1 ms in place of each flush, as for a network disk for each file:

| at 3,000 a second | p50 and p99 |
| --- | --- |
| in turn | 4.65, 8.41 (8.0–8.5) |
| **side by side** | **3.07, 5.50 (4.8–5.5)** |
| the witness is not flushed | 2.86, 5.16 (4.4–5.2) |

- **Asking for no times takes 11% off the p50.** Since Linux 6.13 a look at a file's times makes its next write change them, and the flush then writes the inode too.
- **Side by side takes 12% more off on one disk, and 34% on separate slow ones,** where it is 1.07 times the wait with no witness. The aim was 1.05. It costs 9% more of the replicas' CPU at 3,000 a second, and 2% at 15,000.
- **At 15,000 on one disk the runs cannot tell the designs apart.** Side by side has the worse median and the worse worst turn, so a small loss is not ruled out.
- **The p50 is 2.05 times the yardstick's, against an aim of 1.3.** With no witness it would still be 1.75, so the rest does not lie in the witness.
- [Later trials](own-cores.md) agree, and [spacing](flush-spacing.md) gives the CPU back on one busy machine, though not on a pool's hosts. Direct writes and an early start gain nothing that shows, and the second needs unsafe code. One thread saves the CPU and may be the best on a busy shared disk. But its two cache flushes are in turn, and production has two disks.

## Wrong guesses

- **A backup that lacks only the last frame can still be exposed at once.** If the power goes just after the answer, it has the bytes of a sound store whose witness landed alone. So it is completed, and is then the real store. The witness in memory still exposes it. So does the durable one after the next frame or mark, or once the store has been idle for 0.4 s and the witness is written again with no copy.
- **The start always sees the copy.** One that cannot reach the witness logs frames of its own in that place, and the sound store would be exposed once the witness's disk was mounted. Keeping such a store from writing would stop it from ending a blackout as a lost one. So the copy is taken late, and replayed before those frames.
- **The copy can simply be appended at the start.** A full or read-only disk must start too. So it joins the trail in memory, and the first flush writes it.

## The second reading

The order was that no promise gets weaker. Someone who had not built it attacked the two places where it departs from that.

**A backup that lacks only the last frame may be completed. That loses nothing, and cannot be removed.** The result has the real store's chain, which the witness's hash proves, and so every answer. It passes exactly where a backup from one frame later passed before. Its bytes are those of a sound store after a power cut, so exposing it would stop clusters for good.

**A copy that comes after a start without the witness did weaken promises,** in two ways that are mended:

| fault | mended by |
| --- | --- |
| The copy displaced all that such a start had logged, but for facts. The store forgot an incarnation that it had told its peers, and that it was doubted. So it could be trusted at once again, with an exclusion that it had ended. No loss was built from that | The copy goes before those frames, and they stay. It is not taken if both change one record in ways whose order matters |
| A checkpoint at that start's first frame had a sound store exposed, which `attest` cannot lift. One is due whenever the power went during the last | An unwitnessed store makes no checkpoint before it rejoins, unless damage or a full disk calls for one, or it [has copied a whole interval](bugs/unwitnessed-store-stops-copying.md) |

We took a lost store for idle, and real disks that were mounted late twice showed otherwise, with three or four stores left needing `attest`. It settles its tails as the writer sends receipts again, and it copies from its peers. A receipt names no tail in the log, so it is dropped, like one that was never flushed, but [its rows stay](bugs/late-copy-drops-history.md). A peer's record merges with any other, and stays.

**What remains costs time only.** The power goes with the witness ahead, and the next start cannot reach it. That start begins to rejoin, or drops a tail that the copy changes, or both change the replica's own record. The store is then unwitnessed, where it used to be whole once the witness was back. It holds all that it answered for, and rejoins from trusted peers, or takes `attest` in a blackout. Taking the copy after a rejoin has begun would be wrong, since the store may have told a peer that it has no such tail.

Two judges were at fault too. The storms let a backup pass that lacked the votes of a later run. The store's crash test forgot the disk that an empty one had replaced, and failed when it rightly returned, first at seed 3753.

| tried after the mends | result |
| --- | --- |
| 4,000 storms in which power cuts fall inside flushes, and restarts miss their witness | no failure. A late copy was taken 14 times, and refused 27 |
| 15,000 seeds of the store's crash test | no failure |
| Real processes on ext4 images that drop unflushed writes: one disk dies before the other, witnesses are mounted late, disks are full or read-only, kills, and backups that lack a few frames | 50 rounds, each ending in service with no step lost and no operator. Over 100 starts took a copy |
