# Shortening a duty, a flush and a replica's hand-offs

## The problem

At 3,000 updates a second the p50 is 1.4 times [the yardstick's](roofline.md). With no curve work the yardstick's own p50 and p99 fall from 1.06 and 2.32 ms to 0.76 and 1.30, so the duties looked like the tail.

All figures are from a 32-core Zen 3 virtual machine that ran nothing else, in 3 to 5 turns of a second. **A tenth in a p99 means nothing here.**

## Designs tried in the yardstick first

| | p50 | p99 | replicas' CPU, µs |
| --- | --- | --- | --- |
| the thread that reads goes on to flush | 1.20 | 2.71 | 1,383 |
| an I/O thread, a flusher and workers, as in the product | 1.22 | 2.88 | 1,378 |
| a log that bypasses the page cache | 1.14 | 2.65 | 1,358 |
| **a second run:** the first row again | 1.10 | 2.42 | 1,321 |
| io_uring | 1.06 | 2.52 | 1,254 |
| only three flush at once | 1.22 | 2.51 | 1,146 |
| each duty on two threads | 0.96 | 1.94 | 1,287 |

So I left the replica's threads as they are.

## Tried in the product

The commits "Try sharing an ordinary commitment's signatures, deriving keys ahead, and a direct log" and "Try holding no answers and spacing no flushes" have the code.

| p50, p99 in ms | no LTO | no LTO, later | fat LTO |
| --- | --- | --- | --- |
| nothing | 2.02, 4.38 | 2.05, 4.58 | 1.47, 3.64 |
| idle workers share a commitment's signatures | 2.00, 4.44 | 2.01, 4.89 | |
| our next commitment's keys are derived ahead | 2.02, 4.76 | | |
| both, for 2 to 5% more CPU | 1.96, 4.36 | 1.99, 5.13 | 1.47, 3.30 |
| the direct log | | 1.99, 4.89 | 1.42, 3.49 |

The release profile, with thin LTO, had 1.48 and 4.10 in the last run, and 0.4.0 had 1.60 and 3.62. None of these is kept, since no gain in the p99 repeated. The direct log gains 3% at the median.

At 15,000 a second, 12 workers in place of 8 took the p50 from 9.5 to 8.3, and later from 4.4 to 3.7. That is worth another try. The run with release builds, no held answers and no spacing met a starved host, and shows nothing.

## What is in the way

An update causes 15 context switches in the replicas, and their threads wait 1.1 ms in run queues for it, although 26 of the 32 cores are idle. The guest's kernel seems to pack threads onto few cores, and a helper then waits behind the thread that woke it.
Cores of their own for the workers gave 1.81 and 4.64. A spinner of idle priority on each core cut the queueing to 0.7 ms, and raised the p99 to 10.

## Wrong guesses

- I expected the hand-off to the flusher to be the cost.
- I took builds without LTO to be a fair guide. Their p50 is a third higher, so two sets of trials overstated the gap to the yardstick.
