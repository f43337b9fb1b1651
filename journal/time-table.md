# Where the time goes

This table comes before any choice of what to speed up, and is made again after each big change.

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

This is the first timing of all the changes together. [The manual](../docs/performance.md#this-release) has the method and each run's figures. A ratio is taken within a run, and a cell has the median of three runs with their range.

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
