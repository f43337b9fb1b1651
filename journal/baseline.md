# The baseline

The tag `baseline` is b4c7938faa2b7aee07a6e0dfca2cc12c41e5005b: the first commit with the whole path of an update, the
demo, the checker and every test passing. An earlier candidate, 0a7ca85, fails one test.

It is already fast, because the single checker and batched facts went in before that test was fixed. The plain
design, with all five checking and signing, is 20675f9, and [signature-duties.md](signature-duties.md) has its
figures.

Timed in turn with 4d68152, three times each, with a new trace each time, on a 32-core AMD EPYC whose host had
other tenants. 40,000 channels. The first pair at 3,000 a second ran for 60 s, and the others for 15 s. Every
update was saved and checked, and opening the channels took 3.2 to 3.8 s.

| ms | `baseline` | 4d68152 |
| --- | --- | --- |
| p50 at 3,000/s | 1.51, 1.40, 1.39 | 1.46, 1.38, 1.40 |
| p99 at 3,000/s | 5.86, 6.95, 5.09 | 5.30, 3.51, 4.47 |
| p99 at 20,000/s | 2,221, 1,401, 1,516 | 1,294, 1,031, 756 |

The later commit is ahead in each pair on p99, but at 3,000 a second the ranges overlap, and the median is
unchanged. Waking the warmest worker and writing to the checker first were expected to take 0.1 ms off it, and
show nothing.

## The final version

On a 32-core Zen 3 virtual machine with other tenants, in turn, with a new trace for each pair. Every update was saved and
checked. The third set was made because the host was so busy during the second that
its virtual cores waited up to 384 s in a run. After 4bd93d2 the only change to an update's path is the choice of near replicas,
which does nothing on one machine. After b12e5a8 there is none.

| ms | `baseline` | later |
| --- | --- | --- |
| **4bd93d2** | | |
| p50 at 3,000/s | 1.19, 1.13, 1.22 | 1.10, 1.19, 1.17 |
| p99 at 3,000/s | 2.30, 2.20, 2.37 | 2.10, 2.29, 2.25 |
| p99 at 17,500/s | 26.0, 18.1, 13.8 | 10.1, 11.6, 11.6 |
| longest wait with a zone paused | 8.3, 6.5, 8.1 | 5.8, 6.1, 7.9 |
| **b12e5a8, on a very busy host** | | |
| p99 at 3,000/s | 16.5, 2.43, 7.24 | 2.52, 10.5, 4.81 |
| p99 at 17,500/s | 7,141, 90, 5,369 | 15, 3,999, 3,540 |
| longest wait with a zone paused | 26, 12, 19 | 5.8, 26, 8.2 |
| longest wait when a replica that is behind makes the majority | 429, 513, 492 | 23, 37, 27 |
| **3e5b601, on a busy host** | | |
| p50 at 3,000/s | 1.57, 1.56, 1.43 | 1.50, 1.53, 1.46 |
| p99 at 3,000/s | 4.06, 2.98, 2.76 | 2.91, 2.95, 2.82 |
| p99 at 17,500/s | 159, 173, 111 | 316, 53, 480 |
| the whole machine's CPU for both traces, s | 594, 605, 587 | 536, 538, 535 |

On one machine at 3,000 a second nothing has changed. At 17,500 the later code is ahead while the machine has cores to spare, and
no better once it has none: it lost two pairs of the last three. What clearly differs is the wait for a replica that is behind.
The other gains need separate machines, and are in [throughput.md](throughput.md) and [signature-duties.md](signature-duties.md).

## The cost of the last fixes

b4c4929 against b2773e7, which settles [lost receipts](lost-receipts.md), changes how [a backlog](backlog.md) is worked off and
has [five more fixes](simulator.md#five-failures-at-f2a9079). In turn on a 32-core machine, with a new trace for each pair. The host was
busy in the first set: virtual cores waited 7, 309 and 4 s in the older build's runs, and 385, 170 and 17 s in the newer's. The newer lost
all three pairs at 3,000 a second, so a second set was made. There no run waited over 5 s, and nothing differs.

| ms | b4c4929 | b2773e7 |
| --- | --- | --- |
| **First set** | | |
| p99 at 3,000/s | 2.61, 2.68, 2.60 | 11.2, 7.00, 2.81 |
| p99 at 17,500/s | 16, 21, 15 | 1,764, 17, 27 |
| `close-races` in 30 s, longest wait | 25, 28, 29 | 162, 82, 25 |
| `zone-faults` in 40 s, longest wait | 16, 47, 17 | 14, 34, 12 |
| `sleeper`, caught up in | 1,066, 2,212, 1,012 | 1,061, 1,040, 1,068 |
| **Second set** | | |
| p50 at 3,000/s | 1.37, 1.33, 1.21, 1.22, 1.24 | 1.40, 1.21, 1.20, 1.20, 1.21 |
| p99 at 3,000/s | 2.66, 2.52, 2.37, 2.35, 2.41 | 2.65, 2.29, 2.41, 2.29, 2.32 |
| p99 at 17,500/s | 19.5, 15.2, 10.0, 12.7, 12.3 | 16.1, 11.1, 14.1, 11.7, 13.6 |

## Release 0.2.0

be3dabd against the first release, c3ff13a, in runs of 60 s. [Performance](earlier-figures.md) has the machines and the method. The two builds took turns, with a new trace for each run.
Every update was saved and checked, and no promise was broken.

**The first release's 35,000 a second came from runs of 6 s, and neither build holds even 30,000 for a minute.** The network was slower too: c3ff13a's median at 3,000 a second was 2.5 ms then, and 3.9 now.
So the length of the run may not be the whole cause.

| in zones | c3ff13a | be3dabd |
| --- | --- | --- |
| p50 at 3,000/s, ms | 3.57, 3.95, 4.05 | 3.67, 3.82, 3.72 |
| p99 | 6.35, 6.96, 7.45 | 6.39, 6.84, 6.81 |
| CPU for an update, µs | 1,602, 1,697, 1,746 | 1,576, 1,535, 1,631 |
| p99 at 20,000/s | 14.3 | 14.9, 12.0, 13.9 |
| CPU | 1,012 | 956, 937, 961 |
| p99 at 30,000/s | 13,686, saving 28,200 a second | 74 |
| CPU | 1,027 | 841 |
| p99 and CPU at 30,000/s, at one site | 93 and 929 | 64 and 792, for a build from shortly before |

The aims were 60,000 a second and 0.55 of the CPU. The CPU came to about 0.93 at 3,000 and 20,000 a second, and 0.82 to 0.85 at 30,000. [curve-work.md](curve-work.md), [replica-load.md](replica-load.md)
and [writer-pacing.md](writer-pacing.md) have the bottlenecks. A replica's memory at 3,000 a second rose from 128 MiB to between 164 and 184.

| on one machine | c3ff13a | be3dabd |
| --- | --- | --- |
| p50 with 400 HTLCs, ms | 18.2, 16.8, 17.8, 22.9, 19.2 | 5.9, 3.9, 4.1, 4.4, 5.1 |
| with 966 | 42.1, 38.5, 42.8, 47.4, 44.1 | 10.0, 6.7, 15.8, 8.7, 8.9 |
| ten channels with 100, updates a second for 2 to 5 s | 1,814, 1,656, 1,479, 803, 1,436 | 974, 2,071, 1,034, 1,142, 1,542 |

Builds or tests shared the machine during the first pair and the last two. The ten channels gained nothing that can be told from noise: the new build lost two pairs of five, and why its third run was slow is not known.

### With a zone down

This got worse. At one site:

| p99, and longest wait, ms | c3ff13a | be3dabd |
| --- | --- | --- |
| 3,000/s on two cores | 8.0, 14.7, 13.4, and 26, 33, 34 | 14.1, 19.6, 15.8, and 57, 72, 49 |
| 15,000/s | 23, and 68 | 57, and 410 |
| 20,000/s | 4,025, and 5,485 | not run |
| 30,000/s | 64,012, and 65,694 | 55,081, and 57,123 |

A build from shortly before gave 10.8 beside the 8.0. A second run of be3dabd at 15,000 was stopped after 15 s to make room for other rates, and had by then a wait of 353.

The medians are no worse. At 15,000 the old build spent 303 to 317 µs an update on each survivor, and the new one 303, 316 and 201. So one survivor is given too little, which fits the guess
in [writer-pacing.md](writer-pacing.md#faults) that a late replica is passed over while the other two cannot cover for it. The cause is not confirmed.

### On one machine

A 32-core EPYC that ran nothing else, with `quorumwatch replay --window-mib 8000` on traces of 60 s, in turn. 340768b is a few commits before be3dabd, with the same path for an update. CPU includes opening the channels.

| | `baseline` | 340768b |
| --- | --- | --- |
| p50 at 3,000/s, ms | 1.37, 1.26, 1.23 | 1.39, 1.30, 1.35 |
| p99 | 2.75, 2.51, 2.44 | 2.85, 2.66, 2.77 |
| longest | 14, 16, 15 | 7.3, 12, 8.3 |
| CPU for an update, µs | 2,285, 2,155, 2,135 | 2,028, 1,963, 1,999 |
| p50 at 20,000/s | 45, 35, 24 | 8.4, 8.7, 7.9 |
| p99 | 1,293, 846, 661 | 26.7, 25.9, 23.4 |
| CPU | 1,309, 1,309, 1,305 | 1,143, 1,141, 1,134 |

At 3,000 a second the later code lost all three pairs on p99, by 4 to 13%.

## The first release, in runs of 6 s

These were its published figures, from zones 2 ms apart. PostgreSQL's and etcd's from the same runs are still in [Performance](earlier-figures.md#against-postgresql-and-etcd).

![The median and 99th percentile of the wait against load, on one machine, cut off at one second](wait-against-load.svg)

| c3ff13a | p50, ms | p99 |
| --- | --- | --- |
| one machine, 3,000/s | 0.81, 0.76, 0.81 | 1.43, 1.30, 1.38 |
| zones, 3,000/s | 2.63, 2.48, 2.46 | 3.66, 3.57, 3.51 |
| zones, 10,000/s | | 5.8, 5.6, 5.9 |
| zones, 20,000/s | 3.4, 3.7, 3.5 | 6.5, 7.1, 6.1 |
| zones, 30,000/s | 4.4, 4.9, 4.0 | 9.2, 13.2, 7.7 |
| zones, 35,000/s | 5.0, 5.2, 5.5 | 11.4, 11.4, 12.1 |
| zones, 10,000/s, with the two replicas of the player's zone down | 3.7, 3.4, 3.4 | 6.4, 5.7, 11.5 |
| zones, 20,000/s, the same | 4.5, 4.8, 4.5 | 9.4, 9.7, 8.8 |
| zones, 3,000/s | 2.44, 2.51, 2.27, 2.32 | 3.39, 3.53, 3.14, 3.38 |
| zones, 3,000/s, beside ten 966-HTLC updates a second (`--huge 10`) | 2.40, 2.33, 2.40, 2.35 | 3.99, 4.04, 3.86, 3.79 |

On one machine the p99 stayed under 25 ms up to 25,000 a second. In zones at 36,000 on busier hosts it was over 100 ms in four runs of six.

## Against the first release, on one machine

c3ff13a and be3dabd took turns on an otherwise idle 32-core EPYC virtual machine, three runs each. Every run played new traces of 60 s at 3,000 and at 20,000 updates a second, and saved every update.

| | c3ff13a | be3dabd |
| --- | --- | --- |
| 3,000/s: p50, ms | 1.32, 1.34, 1.22 | 1.52, 1.41, 1.48 |
| p99 | 2.64, 2.62, 2.37 | 3.18, 4.48, 3.06 |
| longest | 8, 6, 6 | 9, 103, 8 |
| CPU for an update, µs | 2,256, 2,324, 2,119 | 2,155, 2,047, 2,096 |
| 20,000/s: p50 | 52, 13, 32 | 16, 7.8, 9.7 |
| p99 | 5,391, 43, 1,027 | 74, 23, 28 |
| CPU for an update, µs | 1,336, 1,254, 1,287 | 1,192, 1,138, 1,155 |

So the new pacing and the saved curve work pay under load, and **the wait at 3,000 a second is worse in every pair**, by 21% at the median p99. Neither that nor the one wait of 103 ms has been profiled.
The first suspect is the client's second reader thread, which adds a hand-off. [Writer pacing](writer-pacing.md) has that design.
