# The writer's hand-overs

## The problem

Under load the writer's side took half of an update's wait. In 0.6.0 a caller or a sending thread sent, two threads read, and all took turns at the machine's lock.
At 2,000 updates a second, half of the process's CPU was the kernel's, and a fifth of it all was switching threads. [Earlier trials](writer-threads.md) of the threads and [the lock](writer-lock.md) had never been released.

## The design

One event loop reads, takes calls and sends. While a client's updates share packets, a second thread takes over its calls and sends, and the two spin up to 100 µs for the lock.
A process has one such pair for every two cores, and eight at most. Every program gets this by default.

It costs two things. A light client's deadlines are kept by the loop's timer, so a late duty or a probe may go out a millisecond or two later. And the loop reads nothing while it encrypts a light client's large put.

## What each change gains by itself

`scripts/update_cost.py` let the builds take turns of about a second on idle 32-core virtual machines, with 10,000 channels. Every answer was checked.
A cell has the median turn's p50 and p99 in ms, the range of the p99, and the CPU of the writer and the player for an update in µs. Each build has a cluster of its own,
and **at 15,000 a second two clusters can differ by a third**, so only what repeats counts.

The commit "Try the one loop beside the threads that it replaces" has these switches. Its first row imitates 0.6.0's threads, and all rows have the same replicas.

| | 3,000/s, 8 turns | 15,000/s, 5 turns | 15,000/s with stores in memory, 6 turns |
| --- | --- | --- | --- |
| 0.6.0's threads | 1.81, 3.64 (3.3–6.2), 400 | 5.05, 11.4 (8.6–11.9), 165 | 4.69, 10.7 (7.7–16.3), 168 |
| the loop and the spin, with a second reader | 1.72, 3.36 (3.2–6.2), 376 | 4.07, 8.3 (7.6–10.0), 186 | 3.71, 10.0 (8.2–12.1), 189 |
| **with no second reader, as kept** | 1.66, 3.44 (2.7–5.2), 337 | 3.77, 8.5 (6.7–9.1), 174 | 2.68, 7.7 (5.0–9.6), 182 |
| that, and the player's own queue of answers | 1.67, 3.23 (3.0–6.6), 312 | | 3.74, 10.3 (7.3–16.4), 174 |

So the p50 falls to 0.92 at 3,000 a second and to 0.75 at 15,000. **The aim of 0.6 is missed by the writer alone,** and its CPU at 15,000 is up by a twentieth.
The loop is then two thirds busy, which suggests a limit near 22,000 a second. Two readers once took 30,000 on separate machines, and that has not been repeated.

| many nodes, with the player's own queue in the second column | 0.6.0's threads | the loop |
| --- | --- | --- |
| 1,000 at 5,000/s, 4 turns | 26, 139 (20–331), 1,167 | 2.44, 7.7 (7.0–17.2), 760 |
| 250 at 15,000/s, 3 turns, which the machine holds with neither | 187, 886, 565 | 93, 687, 347 |

An earlier run, on "Try the writer's lock, readers and senders, each behind a switch", took the parts apart. Each row adds to the one before, but the last three are alternatives.

| | 3,000/s, 6 turns | 15,000/s, 5 turns | 250 nodes at 6,000/s with eight crews, 3 turns |
| --- | --- | --- | --- |
| 0.6.0's threads | 2.33, 4.80, 411 | 6.67, 14.1, 158 | 4.30, 21 (14–454), 1,013, with 32 crews |
| the spin | 2.23, 4.49, 418 | 6.06, 13.5, 170 | |
| the player's own queue | 2.20, 4.37, 413 | 8.76, 22.9, 165 | |
| one reader | 2.17, 4.97, 372 | 9.56, 27.0, 155 | 113, 408 (13–504), 720 |
| only the sending thread sends | 2.23, 4.23, 375 | 7.38, 17.2, 155 | 3.03, 14 (7.5–17.5), 782 |
| callers and the reader send | 2.17, 4.06, 374 | | |
| only the reader sends, and the other thread keeps the deadlines | 2.15, 4.45, 350 | | 3.15, 12 (11.3–12.3), 783 |

## What failed

- **Sending inside the call** saves a wake-up, but one thread that calls for many nodes then writes all their packets, and falls behind for good. That is the 113 ms above.
- **The player's own queue of answers,** in place of tokio's workers, saves 25 µs at 3,000 a second. At 15,000 it waited longer in all three pairs, so it is not kept.
- **Reading on the caller's runtime,** in an older build with the spin, had 5.48 and 13.3 at 15,000 a second against 0.6.0's 7.60 and 21.4. Only a program that hands over its runtime gains, and no node does.
  Without it that build had 10.3 and 24.3, which I blamed on its single reader. It also had the player's queue.
- **Twice or half the pause** had 6.72 and 15.0, and 6.76 and 27.4, in the noisy column above. That shows nothing.

## A step from idle

The p99 of a turn's first quarter is about twice the rest's at 15,000 a second, and 1.1 times at 3,000. The median wait by the time since the step, as kept:

| ms after it | 0–10 | 10–20 | 20–50 | 50–100 | 100–200 | 200–400 | later |
| --- | --- | --- | --- | --- | --- | --- | --- |
| on disk | 5.1 | 7.3 | 10.1 | 8.9 | 4.5 | 3.7 | 3.7 |
| in memory | 4.5 | 8.8 | 10.4 | 7.5 | 3.2 | 2.8 | 2.8 |

- It is not the disk, nor the writer's window: an update waits there for under 0.01 ms on average. Shares and signatures are late alike.
- It is not more work. For the first 100 ms only 10 to 19 cores are mostly busy, beside a backlog, and later 20. Meanwhile the writer's two threads wait twice as long for a core.
- An allocator that keeps freed pages shortened it in two runs, from 20.7 to 16.2 and from 20.5 to 14.7, but in the first the steady p99 fell as much.
- Keeping every core awake with idle work made all waits far longer. This rate is close to the machine's top, so any backlog drains slowly.
- With each worker on a core of its own, the backlog was gone after about 100 ms and not 200, and the first quarter's p99 was 18.8 against 36.6. That is one run of three turns.

**The cause is not proven, and the aim of 1.2 is missed.** My guess is that this kernel packs threads that were idle onto few cores, and spreads them only as their load shows.
The next trial would give every busy thread a core, the writer's too. Against that guess, the first version had hardly any such step.
