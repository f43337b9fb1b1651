# Where the time goes

[The last section](#release-070) has the release's runs. This table comes before any choice of what to speed up, and is made again after each big change.

## The method

`scripts/time_table.py` plays new, skewed traffic over 40,000 channels on five replicas, with TLS and flushes on and every answer checked. It ran for 24 s at the brief's 3,000 updates a second, and for 12 s at 15,000.
The machine was a 32-core AMD EPYC virtual machine that ran nothing else. **All five replicas shared it and its one disk**, so there is no network in these figures, and no slower machine.
Release 0.6.0 and 652dbe0e took turns, three runs each. A cell is the median, in ms. The first 2 s are left out of the waits.

The limit is counted in two ways, by [the two programs](roofline.md) that ran between those turns. The *floor* is one round trip and one flush on three of five. The *yardstick* adds TLS and our signer's curve work, which no design can leave out.

## The table

| | floor | yardstick | 0.6.0 | 652dbe0e |
| --- | --- | --- | --- | --- |
| **3,000 a second:** half are saved by | 0.59 | 1.05 | 2.41 | 2.61 |
| 90% by | | | 3.17 | 3.54 |
| 99% by, with the best and worst run | 0.94 | 2.26 | 4.20 (4.10–4.55) | 4.86 (4.42–5.21) |
| the last by | | | 8.1 | 9.6 |
| phase, mean and bound on the p99: in the writer's queue | | | 0.05, 0.7 | 0.19, 1.4 |
| the third flush's answer | | | 2.06, 4.0 | 2.11, 4.0 |
| beside it, the check | | | 1.04, 2.8 | 1.14, 2.8 |
| beside it, the signatures | | | 1.08, 2.8 | 1.16, 2.8 |
| one flush of log and witness, on the quickest and slowest replica | | | 0.98–1.00 | 0.97–0.99 |
| the slowest 1% that stood behind their own channel | | | 13% | 14% |
| **15,000 a second:** half are saved by | 0.62 | 1.35 | 5.63 | 6.07 |
| 90% by | | | 8.74 | 9.25 |
| 99% by, with the best and worst run | 0.96 | 5.70 | 13.9 (12.4–18.7) | 14.2 (11.5–18.2) |
| the last by | | | 40 | 33 |
| phase: in the writer's queue | | | 0.47, 4.0 | 0.69, 4.0 |
| the third flush's answer | | | 3.73, 8.0 | 4.08, 8.0 |
| beside it, the check | | | 2.67, 11.3 | 2.99, 11.3 |
| beside it, the signatures | | | 2.64, 11.3 | 2.96, 11.3 |
| one flush, on the quickest and slowest replica | | | 1.19–1.21 | 1.19–1.22 |
| the slowest 1% that stood behind their own channel | | | 57% | 71% |

What 0.6.0's threads did, over the whole steady run, by the kernel's accounts and by sampling their state:

| thread | 3,000 a second | 15,000 a second |
| --- | --- | --- |
| each replica's flusher | 27% computing, 38% on disk, 23% waiting for a core | 28%, 34%, 22% |
| each replica's I/O thread, which receives, decides and sends | 24% running, 14% waiting for a core | 59%, 6% |
| each of 40 workers | 6% running, 2% waiting for a core | 33%, 6% |

The rest of each is waiting for work.

## What it says

- **At 3,000 a second the p50 is 2.5 times the yardstick's and the p99 2.2 times,** so neither is within twice the limit. At 15,000 they are 4.5 and 2.5 times.
- **The replicas mostly wait, so it is their coordination that must change.** The cores are largely idle, but a flusher is free only an eighth of the time. An update waits out the flush that is under way and then its own, and each is two flushes in series.
- **No replica is a straggler.** The five flush within 3% of each other.
- **The last updates are last because they wait for others.** They have 2.4 HTLCs against 2.0, so it is not their work. At 15,000 most stand behind their own channel's previous update. At 3,000 a quarter of them fall in 1% of the time, so short common stalls matter too. Those were not traced.
- **The fixes since 0.6.0 cost a sixth of the p99 at 3,000 a second,** in each of three pairs by 8 to 16%. Most of it is in the writer's queue. By reading, it is [the insured rate](insured-rate.md): a wallet that is short at that rate makes the writer ask which offers are forwards.

## Again, at 024613ab

Own payments [no longer take a round](own-payments.md), the witness's place is checked without a write, and writers go by [the replicas' queues](crowd-queue.md). The two builds took turns in three runs, on a host that kept the cores waiting for 56 to 327 s in each. So only the ratios within a run mean much. Each cell is the p50 and the p99.

| | floor | yardstick | 0.6.0 | 024613ab |
| --- | --- | --- | --- | --- |
| 3,000 a second | 0.70, 1.25 | 1.11, 2.46 | 2.62, 4.59 | 2.35, 4.73 |
| | 0.90, 1.52 | 1.33, 2.94 | 3.39, 6.02 | 3.12, 6.11 |
| | 0.81, 1.41 | 1.29, 2.87 | 3.20, 5.79 | 2.93, 5.81 |
| 15,000 a second | 1.11, 7.33 | 32, 194 | 107, 1,213 | 157, 1,625 |
| | 0.82, 1.63 | 2.08, 6.10 | 11.6, 50.5 | 10.3, 28.9 |
| | 0.85, 1.47 | 3.00, 8.87 | 21.4, 69.2 | 15.6, 48.7 |

At 3,000 a second the writer's queue now takes no time, the p50 is 0.91 of 0.6.0's, and the p99 is level with it. That is still 2.3 and 2.0 times the yardstick. The third flush's answer takes 2.2 to 2.9 ms, and the signatures beside it 1.3 to 1.6, so the flushes are next. The replicas' CPU is 5 to 6% over 0.6.0's, which was not traced.

## With one flush's wait

Log and witness are now [flushed side by side](side-by-side.md). The writer was still as above. These are five turns of 2 s each at 3,000 updates a second on 10,000 channels, on a quiet host.

| | p50 | p99, with the best and worst turn | the replicas' CPU, µs |
| --- | --- | --- | --- |
| the floor | 0.65 | 1.07 (1.0–1.2) | 326 |
| the yardstick | 1.06 | 2.30 (2.2–2.5) | 1,265 |
| by default | 2.06 | 4.60 (4.1–5.5) | 1,955 |
| with [cores of their own](own-cores.md) | 1.54 | 3.78 (3.7–4.3) | 1,796 |

Under steady load the p50 is 1.84. The third share takes 1.51 on average, and the check and the signatures 1.1 beside it.

| on a replica, mean µs | by default | with cores of their own |
| --- | --- | --- |
| a batch's first write waits for the flusher | 419 | 261 |
| appending | 24 | 13 |
| the log's write and flush | 452 | 401 |
| then waiting for the witness's | 133 | 32 |
| hashing, encrypting, waking the witness's thread, and the witness in memory | 64 | 45 |
| sending the answers | 57 | 39 |
| *beside it:* a signature's wait for a worker, and its run | 100, 430 | |

| thread | µs an update | running | waiting for a core |
| --- | --- | --- | --- |
| 40 workers | 802 | 6% | 3% |
| 5 flushers | 411 | 25% | 23% |
| 5 I/O threads | 351 | 21% | 15% |
| 5 witnesses' threads | 218 | 13% | 19% |

**The roofline has risen with the second file.** Two floors at once, which flush ten files on that disk, have a p50 of 0.77 where one has 0.62. So a yardstick with a witness would take about 1.2 ms, and 1.3 times the plain one leaves 0.17 ms for all else.

**The p50 is 1.94 times the yardstick's, and 1.45 with cores of their own, against an aim of 1.3.** With no flush at all, the steady p50 is 1.32, or 1.25 times. So that aim cannot be met inside the replica alone. Of the 0.55 ms that flushing adds, half is the second file, and no other [way of writing](own-cores.md#other-ways-to-write) shortened it.

## Every target, at 9b197bac

This is the first timing of all the changes together. [Another page](earlier-figures.md#at-9b197bac-on-the-way-to-070) has the method and each run's figures. A ratio is taken within a run, and a cell has the median of three runs with their range.

| | target | measured | verdict |
| --- | --- | --- | --- |
| p99 at 3,000/s, to the first version's (b4c7938) | 1.0 | 1.19 (1.16–1.33). 0.6.0 has 1.54 | missed by 19% |
| the same with cores of their own | 0.8 | 1.10 (0.99–1.18) | missed by 37% |
| p50 at 3,000/s, to the yardstick's | 1.3 | 1.62 (1.62–1.63) | missed by 25%. Met only with cores of their own, at 1.23 (1.21–1.25) |
| p50 at a steady 15,000/s, to 0.6.0's | 0.6 | 0.69 (0.69–0.77) | missed by 15% |
| the same for the p99 | 0.6 | 0.67 (0.66–0.75) | missed by 12% |
| p99 in the first second of 15,000/s, to the steady one | 1.2 | 1.64 (1.61–1.77) | missed by 37% |
| p99 to PostgreSQL's at 3,000/s | 0.5 | 0.78 (0.77–0.79) | missed by 56% |
| the same at 10,000/s | 0.5 | 0.86 (0.58–0.92) | missed by 72% |
| the highest rate that holds | 19,200 | 16,000 held for 5 s, and 19,200 had a p99 of 44 ms (40–55) | missed. No rate between was tried, and none for a minute |
| p50 with flushes of 1 ms, to that with no witness | 1.05 | not timed again | [missed earlier](side-by-side.md), at 1.07 |
| the gateway's CPU for a call, and an LDK hop, to 0.6.0's | 0.5 and 0.7 | not timed | unknown |
| the model cell's p99 at 5,000/s | 10 ms | 14.5 (13.0–15.4) | missed by 45% |
| the longest wait as a host fails and returns | 50 ms | 119 (94–136) | missed, at 2.4 times |
| the same for a zone | 50 ms | 62 (54–78) | missed by 24% |
| the same with one or two slow disks or links | 50 ms | 22 (20–28) | **met** |
| the longest wait when 1,000 nodes restart | 1 s | 1.85 s, in one run on a machine with other work. Six earlier runs were stopped at 50 or 72 s, and the scene takes 65 | missed |
| saved in overload, to the top rate | 0.9 | 4,386 a second (4,360–4,395), but the top rate was not timed | unknown |
| the worst-served node's share in overload | 0.5 | 0.66 (0.63–0.72) | **met** |
| an idle replica's use of a core | 0.5% | 3.7% (3.2–4.3). 0.6.0 took 6.9% (6.3–7.1), but on a very busy host | missed, at 7 times |

- **Shorter waits cost CPU.** The replicas take 15% (12–19) more than 0.6.0's at 3,000 a second, and 4% more at 15,000.
- **The writer's one reader is not the limit here.** Its thread is 61 to 65% busy at 19,200 a second and above, and at most 79% in deep overload. 0.6.0, with two readers, stops at the same 21,000, when both keep 26 of the 32 cores busy. On separate machines it may well be the limit.
- **The first version has the step from idle too,** at 1.80 (1.74–2.26) times its steady p99. We had thought that it had hardly any.

## Release 0.7.0

The machine was a 32-core EPYC that ran nothing else, with stores on its one disk. The commands were timed on the code of 76cfb72d, the peers and the last run at a million at 31143305, and all else at 1fb12df7. Between the last two, only blind claims and the Core Lightning connector changed. Traces had new seeds, and every answer was right.

| | target | measured | verdict |
| --- | --- | --- | --- |
| p99 at 3,000/s, to the first version's | 1.0 | 1.26, 1.20, 1.08 | missed |
| p50 at 3,000/s, to the yardstick's | 1.3 | 1.59, 1.72, 1.65 | missed |
| p50 at a steady 15,000/s, to 0.6.0's | 0.6 | 0.66, in one run. With the step from idle, 0.59, 0.64, 0.54 | missed narrowly |
| the same for the p99 | 0.6 | 0.54, 0.73, 0.60, and 0.57 in that run | met in three runs of four |
| p99 in the first half second of 15,000/s, to the steady one | 1.2, for a whole second | 1.77, in one run | missed |
| p99 to PostgreSQL's at 3,000/s | 0.5 | 0.72, 0.73, 0.83 | missed |
| the same at 10,000/s | 0.5 | 0.86, 0.61, 0.71 | missed |
| the highest rate that holds for a minute | 19,200 | 16,000 held twice, with no time for the third run. 18,000 failed in its one run | missed |
| the gateway's CPU for a call, to 0.6.0's | 0.5 | 0.78, 0.76 | missed |
| an LDK hop's p50, to 0.6.0's | 0.7 | 0.97, 0.94 | missed |
| cores of their own, and flushes of 1 ms | 0.8 and 1.05 | not timed again | missed at 9b197bac and earlier |
| `claims` for 40,000 closes | 2 s | 0.45 to 0.69 | **met** |
| `ledger` for 40,000 closes with anchors | 2 s | 3.34, 2.53, 2.61 | missed |
| both at a million channels | grow with their output | The same 40,000 closes took 0.65 and 2.64. More were not timed | met so far as tried |
| five mass closes and five surges | none late, and no freeze over 2 s in a surge | none late, and at most 0.45 s | **met** |

### By turns

Each cell has the three runs. The replicas take 11 to 13% more CPU than 0.6.0's at 3,000 a second, and 3 to 4% more at 15,000.

| | p50 | p99 | steady p99 | the replicas' CPU, µs |
| --- | --- | --- | --- | --- |
| **3,000/s:** the floor | 0.61, 0.66, 0.66 | 1.07, 1.26, 1.12 | | 324, 332, 326 |
| the yardstick | 1.07, 1.08, 1.09 | 2.41, 2.34, 2.40 | | 1,255, 1,326, 1,323 |
| 0.1.0, at b4c7938 | 1.32, 1.38, 1.36 | 2.95, 2.93, 2.98 | 2.50, 2.74, 2.80 | 1,844, 1,872, 1,910 |
| 0.6.0 | 2.34, 2.83, 2.56 | 3.99, 5.07, 5.05 | 4.01, 5.06, 4.62 | 1,721, 1,836, 1,756 |
| 0.7.0 | 1.70, 1.86, 1.80 | 3.72, 3.51, 3.21 | 3.65, 3.82, 3.28 | 1,941, 2,029, 1,992 |
| **15,000/s:** the floor | 0.67, 0.70, 0.67 | 1.22, 1.24, 1.16 | | 90, 90, 93 |
| the yardstick | 1.56, 1.52, 1.51 | 4.84, 3.89, 3.81 | | 992, 1,015, 1,001 |
| 0.1.0 | 2.88, 3.03, 2.71 | 12.1, 15.7, 11.4 | 11.1, 11.8, 9.15 | 1,304, 1,320, 1,315 |
| 0.6.0 | 7.27, 7.48, 7.22 | 27.1, 27.6, 28.7 | 17.0, 15.8, 15.8 | 1,175, 1,174, 1,193 |
| 0.7.0 | 4.31, 4.77, 3.90 | 13.4, 18.8, 16.4 | 9.19, 11.5, 9.47 | 1,220, 1,226, 1,226 |

`scripts/update_cost.py` built the last release itself for the first time, in a repository of two commits with 0.6.0's tree and this one. In the real history its rule also picks 07e58f69. It passed, with a p50 and p99 of 1.75 and 3.52 against 2.60 and 4.74 at 3,000 a second, and 5.23 and 11.6 against 7.92 and 20.4 at 15,000.
The call that did that building failed. Its one turn ran while other trees were compiling, and this build's p50 was 22.6 against 2.5. We put that down to the compilers, and did not trace it.

### The other runs

[The plot's data](../docs/wait-against-load.csv) has the peers' steady runs, and `scripts/plot_waits.py` draws it. Eight seconds flatter a rate: 18,000 a second had a p99 of 14 to 20 there, and 55 over a minute on another such machine.

| | each run |
| --- | --- |
| a minute at 16,000/s: p50, p99, longest | 6.9, 17.4, 61; 6.2, 17.7, 71 |
| a minute at 18,000/s | 12.6, 55, 494 |
| longest wait with a server paused; killed | 14, 8.0, 7.9; 8.1, 7.8, 7.4. etcd had 156, 171, 178; 162, 158, 218 |
| `zone-faults`: p99; longest; catching up, s | 5.0, 5.2, 5.1; 20, 16, 17; 1.6, 1.5, 1.6 |
| the mass close: p99; longest | 7.4, 8.1, 8.3, 8.5, 8.1; 54, 124, 62, 75, 73 |
| its slowest freeze, ms; catching up, s | 634, 915, 858, 817, 775; 2.0, 4.1, 2.8, 2.6, 1.5 |
| `crowd-surge`: slowest freeze, ms; the updates' longest wait, s | 439, 427, 445, 406, 417; 15.6, 13.9, 15.0, 13.9, 14.2 |
| the gateway's p50 and p99, then the plain writer's | 2.32, 5.05, 1.86, 3.52; 2.40, 5.42, 1.79, 3.45. 0.6.0 had 3.33, 6.88, 2.82, 5.02; 3.36, 7.32, 2.63, 4.65 |
| its process's CPU over 30,000 updates and 3,000 openings, µs a call | 420, 408. 0.6.0 had 537, 537 |
| an LDK hop's p50 and p99 | 21.7, 46.9; 20.3, 44.8. 0.6.0 had 22.3, 47.6; 21.6, 48.9 |

The earlier mass closes' scenario was not kept, so this one was written again from its description. Its seeds were 9048, 27000, 31419, 9793 and 31072. The two killed replicas stay down.

```json
{"scenario": "A pause of 30 s, two kills, 10,000 closes, 60 cheats and rising fees", "seed": 9048, "ci": {"channels": 40000, "rate": 3000, "seconds": 70, "huge": 3}, "full": {"channels": 40000, "rate": 3000, "seconds": 70, "huge": 3}}
{"t": 1000, "op": "pause", "replica": 3}
{"t": 31000, "op": "resume", "replica": 3}
{"t": 33000, "op": "kill", "replica": 0}
{"t": 33000, "op": "kill", "replica": 1}
{"t": 34000, "op": "feerate", "sat_vb": 50, "floor": 10}
{"t": 34000, "op": "close", "ch": 300, "count": 9997}
{"t": 34000, "op": "close", "ch": 40000, "count": 3}
{"t": 36000, "op": "cheat", "ch": 0, "count": 30, "back": 1}
{"t": 36000, "op": "cheat", "ch": 30, "count": 30, "back": 1, "second_stage": true}
{"t": 39000, "op": "mine", "repeat": 7, "every": 5000}
{"t": 45000, "op": "feerate", "sat_vb": 65, "floor": 15}
{"t": 55000, "op": "feerate", "sat_vb": 80, "floor": 20}
```

### Commands

| seconds | 1,000 channels | 40,000 | 1,000,000 |
| --- | --- | --- | --- |
| opening | 0.26, 0.35, 0.30 | 3.21, 3.42, 3.31 | 85, 91, 86, 81 |
| `channel list` | 0.07, 0.10, 0.08 | 0.36, 0.46, 0.35 | 7.6, 7.5, 7.1, 6.4 |
| `channel show` by outpoint | 0.07, 0.09, 0.10 | 0.25, 0.37, 0.26 | 6.6, 6.7, 6.2, 5.5 |
| the first `backup save` | 0.86, 0.92, 0.91 | 30.3, 31.1, 30.3 | Our time limits ended the first three runs in it, and the fourth left it out |
| a killed replica is ready | 0.73, 0.75, 0.72 | 1.27, 1.12, 1.17 | 4.04 |
| `close` of two | 0.07, 0.08, 0.08 | 0.36, 0.35, 0.33 | 6.34 |
| `close` of the rest, up to 40,000 | 0.15, 0.17, 0.15 | 2.20, 2.49, 2.17 | 8.46 |
| `claims` amid them; after them | 0.07, 0.10, 0.07; 0.07, 0.10, 0.08 | 0.68, 0.46, 0.45; 0.69, 0.64, 0.64 | 0.46; 0.65 |
| `ledger` | 0.14, 0.17, 0.21 | 3.34, 2.53, 2.61 | 2.64 |

None of these was mended, and their causes are from reading:

- **`backup save` is the worst,** and would take about 13 minutes at a million. It shares the pacing of the node's own refresh, which sleeps 20 ms after each 32 channels. That is 25 of its 30 s. 53f42b5b took 18 s at a million.
- **`close` lists every channel first,** even for two ids, so an urgent close waits 6 s at a million.
- `ledger` was not profiled.
