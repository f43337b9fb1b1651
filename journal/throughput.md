# Following the bottleneck to 30,000 updates a second

Five 8-core virtual machines in three zones 2 ms apart, and the player on a sixth. 40,000 channels, skewed
traffic, 8 to 15 s traces, mostly one run each. The machines are shared, and the same build gave a p99 of 31
and of 56 ms, so only large differences mean anything. [writer-pacing.md](writer-pacing.md) has what later replaced the window and the holding of messages.

| step | commit | p50, p99 at 30,000/s, ms | what the profile showed next |
| --- | --- | --- | --- |
| one checker and one signer | 627ba03 | 132, 5,243 | The client's one thread at 99%, with replicas half idle |
| facts in batches; the tick skips requests that are not due | fbd9e4d | 10.7, 56; 8.1, 31 | The client at 94%, a quarter of it in the kernel |
| yield after every read | not committed | 11.3, 32 | No gain |
| a second thread writes for a busy client; one hash fewer | 218f859 | 8.3, 19.6 | The client at 90% |
| a window of 1,024 in flight; the warmest worker is woken | 563716f | 11.3, 26 | |
| busy workers' answers share packets | d1092af, removed | 8.9, 21; 10.7, 34 | No gain beyond the spread |

I had expected signatures to be the limit again, and then the replica's one thread. It was the client, which
handles 22 messages for an update and its revocation. Facts were ten of those, and each cost a replica a worker's
wake-up and a flush of its own. They now leave with the next update, up to 32 in a message, and a replica writes
them with the next flush that something else needs.

Batching also exposed a bug. A revocation was checked against the first state in the record, which can be an
unsaved opening with any point in it. It is now checked against the saved state alone.

## Overload

The writer let 8,192 updates out at once. An unoptimised build, with a capacity of about 500 a second on a busy
machine, stopped saving for 20 to 43 s when offered 3,000. The likely cause: 16 s of work sat in queues that
drop jobs after 2 s, and was asked for again. The backlog now waits in the writer, behind a window that shrinks
while duties take over 200 ms. The unoptimised demo then saved everything, though on a less busy machine, with
a capacity of about 2,000 a second.

Later runs at 30,000 a second were far worse than the table's, and I blamed the window: a full one moves in
lumps. So three builds were run in turn on three sets of machines.

| build | p99 at 30,000/s, ms |
| --- | --- |
| no window, c1f0422 | 95, 733, 4,349 |
| **a window of 1,024** | 19, 242, 362, 394, 751 |
| one that grows to 4,096 when full, 8a2b66f | 75, 85, 274, 363, 877, 1,898 |

The guess was wrong. At that rate the client's thread has about a tenth to spare, and a slower minute on a shared
host takes it. The 19.6 ms above was a good minute, not a capacity to quote.

## Fewer packets

That left 30,000 a second under 25 ms in one run of eight, and the plan was a writer thread for each share of the
channels. A look at the whole client machine, and not only our thread, changed it. The network's own process was at 91%
of a core, and our thread slept 6,000 times a second: each turn sent what little had come since the last. Every replica
then woke, flushed and answered for that little. More threads would have made more packets.

So the writer now holds its messages until they are a fixed share of the updates in flight. By Little's law the delay is then
that share of the wait, at any load, with no timer and no rate to estimate. With under a dozen in flight it holds nothing.

Builds took turns on one set of machines, with the same 6 s traces. The two blocks are ten minutes apart.

| build | p99 at 30,000/s, ms | at 36,000/s | at 38,000/s |
| --- | --- | --- | --- |
| messages held (246defa) | 36, 13, 22 | 233, 228 | |
| and busy workers' answers share packets (83c4e5f) | 12, 9.3, 21 | 15, 15 | |
| | | | |
| as it was (12a7a19) | 38, 63, 64; and 12 in a good minute | | |
| 83c4e5f | 9.6, 16, 14 | | 19, 39, 48 |
| **and the tick leaves an update alone until it can be late; answers wait only in a rush (7c30ed0)** | 8.4, 13, 11 | | 34, 132, 42 |

At 3,000 a second it cost nothing that shows: p99 5.1, 5.3 and 5.0 ms against 5.2, 5.7 and 4.1.

Sharing packets among answers had been tried before and removed, as no gain. It pays once jobs arrive in batches and so
end together. The last row may be a little worse at 38,000. It is kept because no answer is held at a light load, where
the p99 matters most.

Callers running the writer's machine under a lock (1920ca7) also spread the work over threads. It gave 10 ms at 30,000
and 1,108 at 40,000, where the old build gave 3,709, but that build held messages too, and its callers blocked. See
[wake-ups.md](wake-ups.md).

Near 38,000 the client's thread, its network and the replicas' cores all run out. The writer's profile is flat: no
function has a tenth of it.

## A million channels

Before those changes, the wait at 3,000 a second was the same as with 40,000 channels, but the cluster saved only about 25,000 a second
of 30,000 offered. Both the client's thread and each replica's I/O thread slow down on cache misses: the first
look at a record is 14% of the I/O thread, and comparing peers' listings another 17%.

| tried | p50, p99 at 30,000/s, s | |
| --- | --- | --- |
| as it was | 1.06, 9.0 | |
| huge pages for the heap | 0.69, 5.0; 0.98, 7.6 | Within the spread. Not adopted |
| with those, callers woken from the client's second thread | 0.74, 5.6 | Kept: waking was a third of the client's thread. It stayed 94% busy |

With a hash index on the replicas and the changes above, one run at 30,000 a second gave a p50 of 6.4 ms and a p99
of 12.5.

## On one machine

With all five replicas and the player on 32 virtual cores, the machine itself is the limit, near 20,000 a second.
The signatures alone are the same work that a signer in front of PostgreSQL does, so there the two are close.
The gain on separate machines comes from spreading that work over five.

At 24,000 a second on 32 Zen 3 virtual cores, the replicas used about 1.25 ms of CPU an update. On separate machines, curve
arithmetic is three quarters of a replica's time. Tried there, three runs each (1920ca7), and none kept up:

| | p50 at 24,000/s, ms | replicas' CPU, s |
| --- | --- | --- |
| nothing held | 2,834, 3,350, 2,995 | 137 to 145 |
| a twelfth of the updates in flight held | 707, 1,200, 623 | 108 to 116 |
| a third | 397, 671, 718 | 103 to 111 |
| a third, and four workers instead of eight | 682, 402, 517 | 104 to 105 |

The first row is worse than the build before it, since its callers also shared a lock. What is left to cut is that all five
check each revocation, which is a sixth of the curve work. One could check it and vouch to the rest, at the price of a second
round trip for every fact. That would not double the rate, and was built only later: see [curve-work.md](curve-work.md#vouchers).

## The player

Long traces are signed and verified while they play, at about 1 ms of CPU an update on these machines. It first
held only 6,100 a second because it fetched four points at a time across a real network. With 16 it held about
8,000 on 8 cores. [capacity.md](capacity.md) has what took it to 13,000.
