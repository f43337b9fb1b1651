# A stall while a backlog drains

The [independent check](audit.md#the-run-of-2351d23) saw saves fall from 10,000 a second to 1,300 and then stop for 1.0 s, with
three trusted replicas. Its record is gone, so what follows explains a stall of the same shape, under the same faults.
The writer's window and timers have since been replaced: see [writer-pacing.md](writer-pacing.md).

## Repeating it

Each replica is held to two cores, with its disk in memory and 0.7 ms added to each flush. There is no delay between zones.
A trace has 40,000 channels and four episodes. In each, a 3 s outage at 14,000 updates a second leaves the backlog that 14 s
would at 3,000, and a replica returns on an old disk. Within the next 4 s, at random, one replica is paused, another loses
power, and the client restarts three times. In the fourth trace the third replica is far behind, but keeps its disk.

The first try stalled. Counters of jobs and answers, printed every 100 ms, showed four causes.

| cause | seen | fix |
| --- | --- | --- |
| A new writer has no average, so its patience was 2 ms while 1,024 updates queued for 100. It also timed a duty from its newest request, so late duties looked quick. | An average of 2 ms with 100 ms queues. For 300 ms the replicas checked 14,000 times a second, and almost nothing was saved. | Patience is at least what the median replica's duties should take. A duty is timed from when the replica that answers was first asked. |
| That storm raised the average to 310 ms, which shrank the window and made the patience 930 ms. Duties left with a replica that had stopped waited that long. | 466 updates in flight, no job on any replica, and no place for another. **This is the stop of a second.** | A duty moves once its holders are 120 ms behind a majority, and such a replica gets none. |
| A rejoining replica objects to every batch of facts, and each was split after 20 ms. | Ten times as many messages for facts. | The split waits 500 ms while the others can still be a majority. |
| Copies for a peer ran at a low priority on full cores. | Up to 270 ms for a batch. Rejoins took over 2 s, and some had not ended when the second replica failed. | In a backlog of updates they go with the light jobs. Always doing so would put them in front of updates at a light load. |

A replica also drops the queued checks and signatures of a node that has disconnected, about 100 ms of work for each restart.

I first suspected the requests for points, whose first wait is 1 s, and urgent fetches. Neither was pending in the stalls that I
traced. Mending only the first two causes made one episode worse: the idle time had probably been letting a rejoin finish.

## Measured

The builds took turns on a shared 32-core AMD EPYC. Its speed seemed to halve in the last two traces, so trust the gaps more than the counts.

| trace | longest gap in each episode, ms: before | after | saved in the 4.5 s after each outage, summed: before | after |
| --- | --- | --- | --- | --- |
| 1 | 671, 321, 611, 394 | 83, 92, 108, 70 | 76,324 | 158,107 |
| 2 | 1,165, 438, 396, no rejoin | 96, 77, 86, 63 | 69,142 | 174,980 |
| 3 | 1,383, 1,201, 1,084, no rejoin | 186, 124, 95, 100 | 32,653 | 101,355 |
| 4 | 179, 566, 384, 592 | 104, 86, 139, 149 | 61,031 | 98,675 |

An earlier run of the first trace before the fix, on a quieter machine, had gaps of 470, 121, 569 and 311 ms and saved 107,908.

With no faults and 0.3 ms added to each flush, three runs each:

| load | p50, ms: before | after | p99: before | after |
| --- | --- | --- | --- | --- |
| 3,000/s | 1.27, 1.19, 1.28 | 1.27, 1.18, 1.13 | 2.38, 2.08, 2.25 | 2.36, 2.23, 2.04 |
| 7,000/s | 1.46, 1.63, 1.58 | 1.58, 1.69, 1.60 | 3.54, 4.44, 4.27 | 3.96, 5.22, 4.24 |
| 3,000/s beside updates with 966 HTLCs | 1.14, 1.21, 1.18 | 1.18, 1.21, 1.24 | 2.24, 2.42, 2.27 | 2.19, 2.50, 2.47 |

## Left as it is

- **A backlog still takes seconds.** Three replicas on two cores each save about 10,000 a second, and 3,000 of those are new.
- **A rejoin that two failures interrupt** leaves some channels with no majority. Their updates fill the window, and then the
  other channels wait too. Giving up their places would help only until they filled the writer's 8,192. This was [mended later](bugs/stuck-channels-fill-the-writer.md).
