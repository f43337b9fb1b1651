# The aims of 0.5.0, and what it reached

The aim was 1,000 nodes and a million channels on 15 hosts, at 60,000 updates a second, near the hardware's limits and twice as good as PostgreSQL and etcd.
The nodes and the channels were reached. The rate was not, and an update waits about as long as in 0.4.0.

[Performance](../docs/performance.md) has the method. The builds were 95e10ead, 2fb9b307, 39317b2a and 51b69e0d, which have one data path. [The pool](pool-at-scale.md) has its own entry.

## Each run at 3,000 updates a second

[The yardstick](roofline.md) is the least program that does the same physical work.

| | p50, ms | p99, ms | replicas' CPU, µs | writer's, µs |
| --- | --- | --- | --- | --- |
| the first version, b4c7938 | 1.52, 1.42, 1.39 | 3.23, 3.04, 2.90 | 2,017, 1,873, 1,831 | 403, 386, 380 |
| 0.4.0 | 1.76, 1.57, 1.55 | 3.83, 3.37, 3.29 | 1,782, 1,658, 1,638 | 430, 412, 412 |
| 0.5.0 | 1.64, 1.49, 1.46 | 3.83, 3.31, 3.57 | 1,762, 1,658, 1,651 | 318, 298, 293 |
| the yardstick | 1.21, 1.12, 1.09 | 2.66, 2.54, 2.47 | 1,397, 1,292, 1,275 | 202, 192, 195 |
| the floor | 0.71, 0.65, 0.66 | 1.19, 1.11, 1.13 | | |

## Speed

| | aim | measured | |
| --- | --- | --- | --- |
| p99 at 3,000/s over the first version's | 0.95 | 1.09 to 1.23 | missed |
| the same over the floor's, with five up and with three | 1.4 | 3.0 to 3.2, and 2.5 in six turns | missed |
| p50 over the yardstick's, at 3,000/s and 15,000/s | 1.1, 1.2 | 1.34, and 1.6 in four turns | missed |
| p99 at 15,000/s over the floor's | 2.4 | 8.6, 8.1, 12.2 in runs of 15 s, where the floor stays at 1 ms | missed |
| CPU for an update over the yardstick's | 1.15 | 1.31 | missed |
| the highest rate that holds, over the yardstick's | 1.0 | about 0.9, not side by side | missed |
| the same without curve work, over 0.4.0's | 3 | [about 1](update-path.md) | missed |
| p99 over PostgreSQL's, at 3,000/s and 10,000/s | 0.5 | 0.68, 0.72, 0.78, and 0.79, 0.35, 0.85 | missed |
| the longest wait as a zone fails and returns, at 7,500/s | 50 ms | 11 ms, in one run | met |
| an idle replica | 0.5% of a core | 1.7%, from 5.5% | missed |
| the gateway's CPU for a single call | 300 µs | about 600 | missed |
| an LDK forward's hop and CPU, over 0.4.0's | 0.7, 0.5 | [0.65 to 0.74, and 0.79 for one router](ldk-forward.md) | the CPU is missed |

In runs of 15 s we held 18,000 a second with a p99 of 10.7 ms. The yardstick's p99 was 53, 16 and 19 ms at 20,000, and 137 ms or more at 24,000.

The profiles and the designs that were tried are in [update-path](update-path.md), [writer-threads](writer-threads.md), [duty-latency](duty-latency.md), [writer-lock](writer-lock.md) and [idle](idle.md).
The wrong guess was that the work around the signatures set the wait. At this load it is the hand-overs between threads: the yardstick falls back to our wait once its caller has a thread of its own, as a library's must.

## Many nodes

| | aim | measured | |
| --- | --- | --- | --- |
| p99 from 1,000 nodes over one node's | 1.25 | 1.09, 1.13, 1.26 | met in two runs of three |
| CPU from 40 nodes at 15,000/s over one node's | 1.15 | 1.10, 1.11, 1.11, for whole runs with their openings | met, but the p99 more than doubles |
| the others' p99 beside a flood | twice 3.4, 4.6, 4.2 ms | 29.9, 6.7, 6.7 | met in two runs of three |
| beside jammed channels | the same | 4.7, 5.2 | met |
| beside 20 restarts a second | the same | 4.1, 4.9, 4.4. At about 67 a second it was 7.4, 27.2, 7.8 | met |
| the others' longest wait in all of those | 250 ms | 98 ms | met |
| a takeover of 500,000 channels | 2 s | 0.69 s | met |
| an idle node, on each replica | 0.5 ms a second, 0.2 MiB | 0.13 ms, 0.06 MiB | met |
| 6 GB of values | 1 GiB, a restart in 10 s | [about 100 MiB, and 1 s](values-on-disk.md) | met |
| the replicas' CPU for 16 routers on one cluster, over one each | 0.5 | 0.39, 0.41, 0.42 | met |

The takeover, the idle node and the values were measured on development builds. The audit with 100 nodes [failed on 11 shared cores](last-check.md#the-two-failures) and passed on 32, so its aim is missed.
