# What an update costs inside a replica

## The problem

With the curve work left out, 0.4.0 still failed at 30,000 updates a second. Each replica's I/O thread took 22 to 28 µs for an update. The aim was 8 µs, and
three times the rate. **Both are missed.** The changes below take a fifth to a third off a replica that runs alone, and at most an eighth off the I/O thread
when five share a machine.

## What one update causes

| on each replica | count | |
| --- | --- | --- |
| requests | 2 | `Update`, and `Facts` with the receipt and the revocation. `Settle` goes only if no fact carries the receipt. `Vouch` goes to one replica, in batches |
| answers | 2 | and two more from the replica that has the duties |
| log records, each with a new version of the channel's record | 3 | `Accept`, `Settle`, `Facts`. An ordinary check logs no `Judge` |
| turns of the lock | 1 for a packet | An ordinary check hands nothing back |
| heads | 1 for a batch on the wire | It was decoded for each frame, and now is once |
| summaries | 2 kept | One is listed to each of two peers, and two are read from them |

I expected to find needless messages and records, and found only the decoding of heads.

## The method

`testing/update-path` feeds encoded packets of 32 updates to one replica, with the protocol, the store, its chores and the watcher each on a thread. It has
40,000 channels, half of the updates on 1% of them, 2 HTLCs on average, no sockets and no curve work.

```sh
cargo run --release -p quorumwatch-update-path
```

Figures are µs of a thread's CPU for one update, on 32 virtual cores of an AMD EPYC. *Busy* means a load average of 50 to 130. Builds ran at the same time,
and **differences under a tenth mean little**. Unless a table says so, builds had optimisation level 2 and no LTO.

## What each change gains by itself

Each row adds one change to the row above. Busy, the mean of two runs and their range.

| commit | protocol | store |
| --- | --- | --- |
| before | 26.3 (25.4 to 27.2) | 9.2 (8.5 to 10.0) |
| Index payment hashes in a hash table, a batch at a time | 25.8 (25.0 to 26.5) | 9.5 (9.1 to 9.9) |
| Hash and log an update's bytes as they came | 25.3 (24.1 to 26.5) | 7.9 (7.8 to 7.9) |
| Box the large and rare changes | 24.1 (22.7 to 25.5) | 7.4 (7.0 to 7.8) |
| Work out a share a row at a time | 24.6 (24.0 to 25.2) | 7.7 (7.3 to 8.1) |
| Keep a record's few facts and commitments in place | 22.6 (21.6 to 23.6) | 6.4 (5.9 to 7.0) |
| Read summaries ahead too, and count each change once | 21.4 (21.3 to 21.5) | 6.8 (6.7 to 6.9) |
| Find a changed record once in the store | 22.1 (21.9 to 22.2) | 5.8 (5.7 to 5.9) |

The share's gain shows only in the profile, as about 0.4 µs. Later, allocating records' next versions a batch at a time took 0.4 to 1.0 off the protocol in three
pairs, and reading ahead in the forecast's rounds took the watcher from 4.8 to 4.4. Decoding a head once, and keeping room in the watcher's inbox, were not timed.

The table's seven together, with the release profile:

| | protocol | store | chores | watcher |
| --- | --- | --- | --- | --- |
| nothing else running, median of three: before | 17.3 (15.8 to 18.4) | 5.5 | 4.9 | 4.2 |
| after | 13.6 (11.6 to 15.7) | 4.2 | 5.4 | 3.6 |
| busy, one run: before | 18.1 | 6.8 | 4.6 | 4.4 |
| after | 12.5 | 4.1 | 3.8 | 3.9 |
| after, with 2,000 channels and all threads on one core | 9.5 | 1.9 | 0.4 | 1.2 |

The last row has few cache misses, and is still above 8.

## On five real replicas

Release profile, `scripts/update_cost.py`, CPU summed over the five. The new build also has the writer's and the timers' changes, and all else since 0.4.0.

| | build | p50, p99 in ms | I/O threads | replicas | writer |
| --- | --- | --- | --- | --- | --- |
| 3,000/s, busy, five turns | 0.4.0 | 1.7, 5.0 | 351 | 1,415 | 354 |
| | new | 1.7, 6.4 | 325 | 1,396 | 280 |
| | the [yardstick](roofline.md) | 1.6, 4.4 | | 1,068 | 136 |
| 10,000/s, no curve, busy, five turns | 0.4.0 | 5.2, 15 | 160 | 323 | 155 |
| | new | 5.1, 22 | 139 | 305 | 107 |
| 20,000/s, no curve, quiet, two turns | 0.4.0 | 5.9, 13 | 141 | 314 | 120 |
| | the first seven changes | 3.0, 12 | 158 | 329 | 119 |
| 30,000/s, the same | 0.4.0 | 89, 273 | 140 | 302 | 90 |
| | the first seven changes | 95, 353 | 138 | 299 | 95 |

So all CPU at 3,000 a second is 1.39 times the yardstick's, from 1.47, and the top rate has not moved. A real I/O thread's 32 µs at 10,000 a second are:

| kernel | new memory: copying, new records, the allocator | finding and reading ahead | BLAKE3 | comparing HTLCs | parts under 0.7 each |
| --- | --- | --- | --- | --- | --- |
| 5.3 | 6.4 | 3.6 | 2.1 | 1.5 | 13 |

Five replicas share the processor's last cache, and what one thread allocates, another has freed. The benchmark shows too little of that.

## Designs that lost

| design, and the subject of its commit | with it | without it |
| --- | --- | --- |
| A thread that only decodes, hashes, checks a flat table, copies to a log and answers: "Try a front that only accepts, from a flat table" | 6.7 to 7.3 | protocol 19.5 to 20.9 |
| One version of a record for each update, changed in place: "Try changing records in place, and leaving out what follows from them", `T=1` | protocol 15.9, store 2.4 | 18.1, 4.0 |
| The same commit with no index, counts or summaries at all, `T=2` | 13.7 | 18.1 |
| With no index of hashes, `T=4`; with no changes listed, `T=8` | 15.9; 18.5 | 18.1 |
| In place, and with nothing derived, `T=3` | 13.2 | 18.1 |

- **The flat front reaches 8 µs before its sockets, but only by leaving work to a second serial thread.** The watcher needs each state within a second, for deadlines and the fee
  reserve. Every real payment has a preimage, which needs the index. A checkpoint needs the records and the history. I estimate that thread at 15 µs, since
  about 5.5 of the front's need no repeating. That is 1.35 times the rate, for more CPU and a second copy of the rules of acceptance. I did not build it.
- **Changing records in place** saves an eighth of the protocol's time and two fifths of the store's. But the store then lacks the newest records at most flushes, so a checkpoint would need a
  barrier that reaches into the protocol. The trial has none, and is unsafe.
- **mimalloc** ("Try mimalloc on the update's path") gave 18.7 against 21.9, and 21.4 without huge pages. jemalloc with huge pages gave 19.4, but on five real
  replicas they saved 3% of the I/O threads' time.
- **Comparing fewer lists of HTLCs, and reading ahead in the store's append,** gained nothing: "Set aside two changes that gained nothing".
- **The curve is unchanged.** A table of multiples of G would be a multiplication of our own, and calling the newer libsecp256k1 directly needs `unsafe`.

## What is left

One run of 25 s at 30,000 a second, with no curve work, had a p99 of 31 to 182 ms in each of its first 19 seconds, and then 0.5 to 2.4 s for six. **The cause is not known.** That rate does not
hold anyway, but the five stores shared a disk and their first merges may have fallen there. No minute was run at a rate that holds.

No arrangement of one serial thread gives three times the rate. Sharding a replica's channels over threads could, and [a pool](../docs/pool.md) already does that with whole cells.

## Wrong guesses

- I took the index's B-tree for 2.5 µs of waste. The hash table gained 0.5, since it misses the cache too.
- I expected the benchmark's third to show on real replicas.
- Larger slabs in jemalloc, and one arena, changed nothing: 27.4 and 28.1 against 27.5.
