# Heavy load: where the microseconds and the milliseconds go

## The problem

[The first attempt](roofline.md#the-rate) hardly moved the rate. Five replicas spent 1.3 to 1.4 times the yardstick's CPU on an update, and at 20,000 updates a second the median wait was twice the yardstick's.
The aims were 1.1 times its CPU, and 40,000 a second or 90% of its rate. **Both were missed.** It now takes 1.2 times the CPU, and holds 20,000 a second where the yardstick holds between 20,000 and 30,000.
In short turns at 30,000 the p99 is 64 ms against 0.2.0's 499. [Performance](../docs/performance.md#against-the-floor) has the figures.

## The method

Five 8-core virtual machines in three zones and a sixth for the player, as [before](roofline.md#the-method). Builds took turns of 2 or 3 s with the yardstick, three to five turns each.
Profiles are from `perf` with frame pointers and inlined frames, and each thread's time is from the scheduler's counters. Commit 9beeed2 has the designs behind variables of the environment, and 5402b16 removes them.

The hosts were full. With all eight cores busy, a multiplication of the generator took 22 to 25 µs against 12 on a quiet core, and a machine lost up to a fifth of its time to the host.
One turn's p99 was often three times another's, so **only the medians and the CPU times below mean much**.

## The replicas' CPU

In µs for one update, summed over five replicas, at 20,000 a second. The first two columns took turns with each other. The last is from a later experiment at 24,000.

| | 0.3.0 | the first four changes | all | where it went in 0.3.0 |
| --- | --- | --- | --- | --- |
| workers | 760 | 748 | 731 | 85% in libsecp256k1, and 4% in work that was done twice |
| I/O threads | 148 | 133 | 130 | accepting 29%, settling 19%, facts 12%, decoding 9%, peers' listings 7% |
| flushers | 53 | 52 | 55 | bookkeeping 39%, the kernel 29%, encoding 12% |
| watchers | 33 | 21 | 18 | reading records that another core wrote, 72% |
| all, with checkpoints | 1,011 | 972 | 946 | |
| the yardstick, in the same experiment | 788 | 788 | 770 | |

Checkpoints take about 28 in a long run. These turns show only a third of that, because most checkpoints fall between them.

| change | gain, for five replicas | kept |
| --- | --- | --- |
| Receipts in a list are read ahead, payment hashes are in a hash table, and lists of HTLCs are compared in step | 15, together | yes |
| The watcher lets records gather for 60 ms under load | 12 | yes |
| A commitment's point is parsed once, and twice as many basepoints are kept | 12 | yes |
| A channel stays with its last checker under load | 14, and 16 in another experiment | yes |
| The replica measures a state's size for the flusher | about 10 by the profile, which smaller flushes then took back | yes |
| HTLC scripts share their opening | not timed alone | yes |
| Huge pages for the heap | about 15 outside the workers, for 135 MB more on each replica | no |
| A second thread decrypts, decodes and digests ahead of the lock | costs 15 | no |

What is left above the yardstick is about 150 µs on the replicas' other threads, and no part of it is over 2 µs on one replica. An update changes its record three times, for its tail, its receipt and its revocation.
Each version goes to the log, the checkpoint, the watcher and two peers' listings, and the yardstick has only the first of those.

### The curve

An update with two HTLCs needs 10 multiplications of the generator, 2 of another point, 3 signatures and 3 verifications. I found none that BOLT 3 does not need. With all cores busy they take, in µs:

| build of libsecp256k1 | the mix, on six machines |
| --- | --- |
| as shipped (gcc 12, `-O3`) | 501 to 621 |
| `-O2`, forced inlining, no vectors, or `x86-64-v3` | within 2% of that on most machines |
| clang 16 | 2 to 6% slower |
| clang 16 and `x86-64-v3` | 1 to 5% faster, and not portable |
| the largest comb table | 2 to 3% faster, but only through `CFLAGS`, which every C dependency would get |

Six of the eight derived keys are a basepoint plus a public multiple of the generator, and they take a fifth of the workers' time. Summing entries from a table would save an estimated 75 µs.
That is a scalar multiplication of our own in front of the money, so it was not built.

## The wait

The CPU was the smaller part. At 20,000 a second the writer sent every 1 ms, and yet a ping took 11 ms and a replica read 3 ms of updates at a time. Each stage took a whole batch before the next stage began:

| in ms, for a batch of about 60 updates | |
| --- | --- |
| the writer's turn | 1.0 |
| the replica's lock | 1.5 |
| the log's bookkeeping, and the flush | 0.6 and 1.8, after waiting for the one before |
| the writer's lock, and hearing the answers | 0.6 and 0.6 |

A longer stage makes a larger batch, which makes the next stage longer. The rows below each undo or add one change, at 24,000 a second.

| | p50 | p99, and its range over four turns | kept |
| --- | --- | --- | --- |
| the yardstick | 8.9 | 24 (20 to 27) | |
| new | 14.0 | 52 (26 to 99) | |
| the core takes a whole read, not 48 messages at a time | 18.4 | 100 (59 to 134) | no |
| the writer pauses for up to 1 ms, not 0.5 | 17.0 | 72 (23 to 180) | no |
| workers keep the usual time slice | 15.7 | 49 (40 to 101) | no |
| a channel does not stay with its last checker | 14.0 | 48 (35 to 539) | no |
| a job wakes two workers at most, and those wake more | 12.5 | 44 (32 to 67) | no |
| a second thread feeds the core | 12.6 | 36 (24 to 187) | no |

The last two rows are within the noise. Waking every needed worker is less code, and shortened the wait for a worker by 0.1 to 0.8 ms in each of three experiments.
The second thread takes the busiest thread from 25 to 16 µs an update. I built it again for 30,000 a second, where the I/O thread is 80% busy. The p50 and p99 were 17 and 44 with it, and 16 and 49 without, so that thread is not the limit yet.
Holding 32 answers for a packet and pausing for 1 ms gave 9.0 and 20 at that rate, against 9.6 and 24, which is within the noise too.

**Time slices.** With a slice of 10 ms for the workers, a flush took 0.7 ms and not 1.0, and the tunnel waited for a core a third as long. The kernel's own threads have the usual slice, and now take the core at once.
The product uses 4 ms. In that experiment the median fell from 8.9 to 8.1. Niceness 10 as well gave 8.5, `SCHED_BATCH` 10.1 and `SCHED_IDLE` 9.7.

### The writer

Only one thread at a time runs the writer's state machine, which took 35 µs an update on a full host. Most of that was cache misses, in a dozen places.

| design | result | kept |
| --- | --- | --- |
| Batches are read ahead, digests are worked out off the lock, and AWS-LC opens the locks (1.3 µs, not 2.3) | hearing an answer takes 1.0 µs and not 1.4; the median did not move | yes |
| One thread runs the machine, and the readers only decode | the same CPU, and a median of 14.8 against 13.7 | no |
| The same, and the readers also write to the sockets | a median of 16.0 | no |
| One reader, not two | a median of 15.7, and one turn collapsed | no |

## Large updates

Updates with 400 HTLCs had become slower than in 0.2.0, which derived keys ahead. Each row is the mean of 24 medians, on six 8-core machines that each ran a whole cluster, in turn with 0.2.0.

| | ms | 0.2.0 beside it |
| --- | --- | --- |
| 0.3.0 | 8.77 | 8.26 |
| scripts share their opening and use more helpers, with the changes above | 8.40 | 8.26 |
| HTLC transactions share their output script, and the courier takes short slices | 8.39 | 8.29 |
| the commitment's own signature is made or verified while the helpers wake | 8.72 | 8.74 |

A mean is uncertain by about 1.5%, so only the first step is a proven gain.

## What bounds the rate now

The cores do, on a full host. Curve work is two thirds of a replica's time, and the yardstick, which does little else, did not hold 30,000 a second for a minute.
Before the cores are full, the tail is set by the busiest channels. Each has 20 updates a second and one in flight, so its queue grows steeply once the mean wait passes about 10 ms. Our mean is 2 to 8 ms above the yardstick's at these rates.

## Wrong guesses

- I expected compiler flags to matter more with every core busy, since two share a real one. They did not.
- I expected the writer's cache misses to come from sharing its lock among three threads. One thread had as many.
- I expected reading ahead to halve the writer's time under its lock, and the subject of 6b98fd7 says so. It took off a quarter.
- I blamed encoding an update again for its digest and for the log. Those are 1% of the I/O thread and 5 to 12% of the flusher.
