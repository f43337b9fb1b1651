# The writer's threads, its limit, and telling a flood from demand

These trials were made on [53f42b5b](unreleased-work.md). [A later entry](writer-hand-overs.md) says what is kept.

## The problem

At 3,000 updates a second the writer and the player took twice the CPU of [the yardstick](roofline.md). With no curve work, one writer stopped at about the rate of one replica.
Forty nodes at 14,000 a second had ten times one node's p99, and a large node beside small ones got only 5,000 a second.

*Quiet* below is a 32-core virtual machine that ran nothing else. Its guest kernel makes each wake-up wait about 80 µs. In two of three sessions its host withheld a fifth to nearly half of the CPU time that was asked for,
and those figures are marked *starved*. *Busy* is a machine at a load of 55 to 150. Builds had no link-time optimisation. They took 3 to 6 turns of about a second over 6,000 to 10,000 channels,
so **differences of under a fifth in a p99 mean nothing here**. Waits are in ms, and CPU is in µs for an update, with the player's.

The commit "Try ways to save the writer wake-ups and packets, each behind a switch" has the switches.

## Wake-ups

| quiet, 3,000/s | p50 | p99 | CPU | switches | kept |
| --- | --- | --- | --- | --- | --- |
| the yardstick | 1.18 | 2.71 | 196 | | |
| before | 2.01 | 4.66 | 468 | 6.1 | |
| all of the next five changes | 1.95 | 4.47 | 384 | 4.9 | |
| but with two readers, not one | 2.04 | 4.53 | 429 | 6.2 | one |
| but with tokio's workers taking the player's answers | 2.02 | 4.70 | 410 | 5.3 | the player's own queue |
| but with the player spinning 100 µs, not as long as sleeps overrun | 1.94 | 4.16 | 400 | 4.7 | the shorter spin |
| but with facts and the reader's messages left to the sending thread | 1.85 | 3.90 | 383 | 4.7 | whoever brings them about sends |
| but with receipts and requests for vouchers in their own packets | 1.91 | 4.78 | 380 | 4.9 | they ride with updates |
| **a second session:** the yardstick | 1.14 | 2.71 | 193 | | |
| all five | 2.01 | 4.49 | 373 | 4.4 | |
| **and the player reads on the thread that takes the answer** | 1.84 | 4.14 | 331 | 3.3 | yes |
| and that thread also sets off the updates | 1.81 | 4.57 | 311 | 1.8 | no |
| that, and no pause below 30 channels in flight, not 15 | 1.73 | 4.31 | 302 | 1.9 | the 30 |

So the CPU fell by 29%, to 1.7 times the yardstick's, and the p50 by 8%. The fourth and fifth changes gain nothing at this rate. They stay because they spare a quiet node wake-ups and packets, which I did not time alone.
The single loop ("Try setting off a lone node's updates on the thread that reads its answers") kept its thread three quarters busy, and did not shorten the tail.

Three fifths of the gain is the player's. A program gets the last part only through `Connecting::start_on`.

| quiet, 15,000/s | p50 | p99 | CPU |
| --- | --- | --- | --- |
| the yardstick | 1.75 | 8.4 | 65 |
| before | 13.4 | 48 | 162 |
| all five | 7.8 | 22 | 146 |
| two readers | 8.7 | 27 | 148 |
| each answer's head is judged anew | 8.1 | 28 | 149 |
| a quarter of the pause | 7.4 | 20 | 147 |

**The aim of 1.2 times the yardstick's p50 is missed, and the pause is not the cause.** Of a mean of 8.4 ms, 0.7 passed before the update left, 0.4 after its result was ready, and the rest until the replicas had answered.
The pause stays as it was.

## The writer's own limit

In a throwaway build the replicas answered each update at once, with a constant share, so that only the writer counted. The player offered thousands of updates in one instant.

| updates a second | busy | quiet, starved |
| --- | --- | --- |
| 0.4.0 with link-time optimisation, real replicas and no curve work | | 23,000 |
| one reader and one sender share the lock | 26,000 | |
| **the same, hashing the bytes that were sent, and with no table for a few HTLCs** | 33,000, at a lower load | 23,000 |
| a reader that finds the lock taken leaves its answers to the holder | 30,000 | 25,000 |
| one thread owns the machine, one reads, and a third writes and wakes callers | 37,000 | 33,000, and 24,000 in the worst turn |

**The aim of 75,000 is missed, and the limit has not been shown to move.** The machine alone takes 22 µs an update on the busy host, and 75,000 would allow 13. Its profile is flat:

| its own logic | tables | copying | opening the answers | admission | the digest | the allocator | choosing a replica | the kernel, and the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4.7 | 3.2 | 2.6 | 2.5 | 1.9 | 1.3 | 1.1 | 1.0 | 3.6 |

The third thread ("Try giving the writer's machine to one thread under load") took a quarter more CPU at 10,000 a second, with a p50 of 2.85 against 2.05, so it was not kept.
Only shards by channel can triple the rate. They would have to share the epoch, the fee wallet's bookings and the order of values and steps, and are not built.

## Many busy nodes

| 40 nodes | p50 | p99 | the writers' CPU | switches | the player's lateness at p99 |
| --- | --- | --- | --- | --- | --- |
| **quiet, 14,000/s:** before | 79 | 610 | 451 | 4.5 | 87 |
| all five, and a caller spends at most half its time sending | 45 | 428 | 408 | 4.1 | 18 |
| and six pairs of threads, not 32 | 20 | 80 | 313 | 1.7 | 4.4 |
| that, with no pause and no held facts | 41 | 227 | 330 | 1.7 | 11 |
| that, with a pause of 1 ms and not 3 | 21 | 84 | 336 | 1.9 | 5.7 |
| **busy, 9,000/s:** before | 6.8 | 40 | 550 | 9.6 | 41 |
| as kept, with eight pairs and cheaper replicas | 6.1 | 20 | 404 | 4.1 | 4.7 |

I had suspected the window. But each writer saw a light load of its own, so one calling thread wrote all their packets, and 96 threads woke for one answer each on a machine that was nearly full.
One node had a p99 of 22 at 15,000 a second in that session, so **forty still wait nearly four times as long**. Their packets cannot be shared.

On the starved host, forty nodes at 14,000 a second fell 3 to 16 s behind in both sessions, and duties took 185 ms. Each window tolerated 200 ms, so duties went overdue and were done twice.
In company every window now narrows at 25 ms. With 9,000 a second offered to six busy cores, the replicas' CPU fell from 1,003 and 1,009 µs to 907 and 902, and the p50 from 1,108 and 1,217 to 626 and 837.
That rule has not run on the quiet machine. Those runs also showed the player reading answers faster than it took them: they lay ready for 220 to 340 ms, and now for 21.

## A flood, or a large node

[The earlier rule](sharing-time.md#a-bad-node) narrowed any fast node that met a queue. No rule by delay alone can serve both cases, since an honest 13,000 a second already triples the p99.
Now a node is a flood only once its backlog has failed to shrink for 25 ms under the wide window. It then keeps 1.5 times the rate that it had kept up, so that a stall does not hold an honest node below its demand for good.

| 99 nodes at 3,000/s: their p50 and p99 | alone | beside 30,000/s | the flood saved | beside a large node | that node's own |
| --- | --- | --- | --- | --- | --- |
| busy | 1.87, 6.24 | 2.30, 8.77 | 5,000/s | 3.2, 9.4 at 5,000/s | 4.2, 13 |
| starved | 1.55, 3.60 | 1.77, 27.3 | 5,700/s | 3.5, 46 at 9,000/s | 26, 78 |
| starved, with a least window of 8 and not 16 | 5.29, 16.7 | 7.56, 22.1 | 2,500/s | 10, 34 at 9,000/s | 3,630, 5,880 |

The large node now keeps up with 9,000 a second. **That a flood at most doubles the others' p99 is not shown:** the ratios were 1.4, 7.6 and 1.3, and I could not tell the host's stalls from the flood's.
The last cell shows what remains. A node that falls behind before it has kept up any rate is taken for a flood until its backlog is gone.

## A zone fails

Two replicas were killed for 3 s, and later paused for 3 s. These are the longest waits.

| | before | killed | the 4 s after their start | paused | after that |
| --- | --- | --- | --- | --- | --- |
| busy, 4,000/s | 23 | 28 | 32 | 30 | 34 |
| busy, 8,000/s | 13 | 59 | 42 | 31 | 38 |
| starved, 9,000/s | 59 | 33 | 85 | 38 | 60 |
| starved more, 9,000/s | 100 | 199 | 1,611 | 913 | 759 |
| a load of 770, 8,000/s | 4,537 | 9,019 | 8,596 | 6,727 | 4,907 |
| a load of 690, 8,000/s | 27 | 35 | 129 | 24 | 27 |

The aim of 50 ms is not shown to be met. In the first three rows the second of each kill and each pause stayed under 40 ms.

**The run at a load of 770 failed, and is not explained.** Almost nothing was saved while two replicas were away, as if a third could not vote. My script kept only the waits, so I do not know which promise it broke.
The next row was run to get a report, and kept every promise that it tested. A flood just before them measured only the host: the 99 nodes alone had a p99 of 2.5 s.

## The stages

They left out the wait in the client's inbox and the pause, so the queue read 0.00 ms where it was 0.11 and 0.74. They also counted an earlier writer's tails, and began an opening's shares anew after its trial.
Each saved step now counts once, from its call. With `whole` and `pickup` the means add up to 1.91 and 8.36 ms, where the player's medians were 1.95 and 7.77.
