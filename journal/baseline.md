# The baseline

The tag `baseline` is b4c7938faa2b7aee07a6e0dfca2cc12c41e5005b: the first commit with the whole main job, the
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
