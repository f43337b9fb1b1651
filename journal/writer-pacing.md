# The writer's pacing, its window and its threads

*Zones* below are five 8-core virtual machines, 2.5 ms or more apart, with the player on a sixth. *One machine* is a quiet 8-core one
that runs everything. Most figures are single runs.

## Problem

The writer looked at its requests every millisecond, let 1,024 updates out whatever they cost, and read, decided and wrote on one
thread. So 1,500 busy channels of 100 HTLCs filled the window and the others' p99 was 29 s, one channel could take all 8,192 places
in the queue, and the thread was full at 35,000 updates a second.

## What replaced what (2881329)

| was | is |
| --- | --- |
| three scans, each with its own rule for napping | one tracker with a deadline for each request, and `poll_timeout` |
| distances, loads, a bench and a set of full disks | one table of peers |
| batches of facts with one answer, split after 20 or 500 ms | a batch on the wire, whose items each have an answer |
| messages held by count, and a courier thread for large turns | a pause after each send, on a thread that only sends |
| points kept in the core and in the client | one cache in the core, which the simulator now runs and its oracle checks |

The simulator and the protocol tests tick a writer only when it asks, so a forgotten deadline shows as a stall.

I expected less code. The writer and the client went from 3,451 lines to 3,884 without their tests: fairness and spare streams
cost more than the rest saved. Takeovers, values and events still keep their own deadlines.

## A fair window

One line ordered by cost was dropped on paper. It lets a small update in first, but that still waits for a heavy one to leave, and
medium ones fill the workers' queue ahead of it. So each size has its own line, and the heavy part yields as soon as duties queue.

On one machine, beside the 1,500 channels (`jammed.scenario`), the others' p99 in each second was 10 to 25 ms, mostly 14. The heavy
updates held at about 500 a second. A later build saved 700 of them, with the others at a p99 of 26 ms. On a machine at five times its load, where the player itself ran 105 ms late, the p99 was 149 ms.

Queues use the dynamic threshold of Choudhury and Hahne: a channel may hold as many places as are free. A fixed limit for each channel
would have refused callers whose long queues work today.

## Throughput: 60,000 a second is missed

| design | saved a second in zones | the client's threads, % of a core |
| --- | --- | --- |
| one sends and one reads, built without inlining by mistake | 22,000 | 34 and 88 |
| one sends and two read (c67411e) | 32,000 to 36,000 | 30, 50 and 50 |

At 30,000 a second the second had a p99 of 28 and 43 ms. At its limit both ends are near theirs. The replicas spend 0.9 ms on an update,
which at 60,000 is 54 of their 40 cores, and one's I/O thread was 87% busy. The readers' profile is flat, with copying on top. They
stop at about one core between them, which points to the machine's lock, though I did not time it.

Shards by channel would lift that, and are not built. They need followers that share an epoch without bidding for it, and an
update on one shard's connection could overtake the put of a value on another's. The replicas would have to get cheaper first.

At 3,000 a second, taking turns with the release, and with the replicas' changes of the same period included:

| | p50, ms: before | after | p99: before | after |
| --- | --- | --- | --- | --- |
| one machine | 1.32, 1.31, 1.34 | 1.13, 1.19, 1.27 | 3.02, 2.95, 3.15 | 2.99, 3.19, 3.29 |
| zones | 4.21, 3.84, 3.70 | 3.94, 3.80, 3.65 | 7.97, 6.69, 6.56 | 8.22, 6.86, 6.42 |

In a later round on one machine the p99 was 3.01, 2.85 and 2.34 ms, and with one reader 2.29, 2.51 and 2.43. That may be a gain. Two are kept
because they add up to four fifths of a core at 30,000 a second. Putting off the probes described below changed nothing: 2.79, 2.91 and 2.57.

## Spare streams

With a zone away every update needs all three, and a TCP timeout on one stream stops them for 200 ms. Linux's floor for that timeout
can be set on a socket only in recent kernels. So the writer keeps three streams, and probes a silence on all.

| a zone is paused, and a third replica loses | p99, longest wait, ms: one stream | three |
| --- | --- | --- |
| 2% of what it sends, at 3,000/s for 20 s | 7.4, 17 | 7.7, 24 |
| 6% | 8.8, 20 | 8.9, 19 |
| 15%, at 1,000/s for 17 s | 1,317, 1,502 | 71, 198 |

At low loss a timeout is too rare for such short runs, and I nearly took the streams out. The third row kept them.

**The first version collapsed at 30,000 a second**, to 11,000. A spare stream answers ahead of the active one's backlog, so it took
over, everything in flight went again, and that caused the next takeover. Probes now wait as long as a duty usually takes, and
takeovers are 100 ms apart (70ef523). That commit also gave heavy updates a floor and judged silence against the majority, and I did
not test the three apart.

## Faults

| | longest wait, ms | aim |
| --- | --- | --- |
| a replica is killed and returns, in zones at 15,000/s (18 with no fault) | 24 | 25 |
| a zone is paused and resumes | 47 at first, and 166 a second later | 25 |
| the writer's own zone is killed and returns | 41 at first, and 251 a second later | 25 |
| the node restarts amid 10,000 closes, on one machine | 109 | 250 |
| it restarts 20 times a second | 92 | 250 |

Those two long waits are not mended. A zone was paused for 4 s at 15,000 a second, or for 13 s in the starred runs:

| build | longest wait, ms | median during the pause, without the wait behind the channel's own updates |
| --- | --- | --- |
| the release, c3ff13a | 64 | 7.7 to 9.2 |
| this writer | 53, 66 (the other zone), 86, 232 | 7.5 to 10.4, and 5.3 to 6.2 with the other zone paused |
| a replica is crowded at 9/8 of the median load, not 3/2 | 62, 230* | 6.5 to 9.0 |
| that, and a replica that wakes is passed over for 100 ms | 137, 196 | not measured |
| 9/8, and changes are listed after 150 ms, not 25 | 125* | 6.3 to 7.5 |

None was kept, since the runs of one build differ more than the builds do. The last also fails the test that a replica
which misses an update has it within 100 ms. One run of the release cannot show whether it has the long waits too.

At 3,000 a second, a pause of 3 s gave a longest wait of 19 ms and a p99 of 8.4.

I expected duties to stay with the stopped replicas. They do not: the pause's first moments cost 20 to 62 ms. Three other things show.

- Three replicas are near their limit at this rate, and a busy channel's updates queue behind each other. That alone gives 25 to 50 ms
  throughout the pause, in the release too.
- The long waits come in spells of 300 to 400 ms, most often in the second or so after the zone wakes, and sometimes during the pause.
- In the one spell that I traced, during the pause, a survivor kept answering but had almost no duties for 200 ms, while its peers' heavy
  workers were busy. The other two held about 90 duties each and 900 channels waited. No stream was taken over.

My guess is a loop: a replica that falls 25 ms behind the writer starts to copy what is already on its way, and one late duty has it passed
over for 100 ms, which two replicas cannot cover. The 13 s with later listings had no spell until the zone woke, but neither had 12 s without them.

After a 10 s outage at 15,000 a second the median was normal in 8 s, against an aim of 4. The backlog drains at 35,000 a second,
and 4 s would take 53,000.

A new writer's window of 64 updates instead of 1,024 made the restarts no better: 170 ms against 109. On an overloaded machine, 20
restarts a second still save almost nothing until they stop, since each writer dies during its reads.

That scenario also found a bug. A reader outlived `shutdown`, heard of the next writer and told callers that the node was fenced (1e2f827).
