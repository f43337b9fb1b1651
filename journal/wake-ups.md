# Where the wait goes at 3,000 updates a second

## The problem

On one 32-core Zen 3 virtual machine the p99 was 0.52 to 0.57 of PostgreSQL's (2.70, 2.63 and 2.20 ms against 4.70,
5.06 and 3.86), and the target is a half. The floor there is 0.65 to 0.75 ms. Nobody had looked where the rest goes.

## The profile

A build with a timestamp at each step, not kept. 10,000 channels, 4 s, the median of three runs. Microseconds since the
writer had the update, except where a step is named.

| | p50 | p99 |
| --- | --- | --- |
| the first replica has read it; the third; the fifth | 75; 143; 325 | 182; 448; 1,076 |
| the check begins | 180 | 869 |
| the check itself (alone on the machine: 320 and 510) | 480 | 1,346 |
| the writer has the check's answer | 810 | 2,049 |
| one flush (alone on the machine: 160 and 230) | 344 | 1,021 |
| the writer has the third share | 945 | 1,722 |
| the caller has the result, counted from when it was due | 1,276 | 2,787 |

Two things show. The check and the third flush end together, so speeding up one gains little. And everything takes
twice as long as it does alone, although the cluster keeps only 7 of the 32 cores busy. The kernel's own counters say
why: the I/O and flushing threads spend almost as long waiting for a core as running on one, and workers half as long.
That guest kernel packs threads onto few virtual cores. Five replicas also take turns at one disk.

## What was tried

All in 1920ca7, switched by variables of the environment, and removed in 5fed1d0. Three runs of each, in turn.

| design | p50, ms | p99, ms |
| --- | --- | --- |
| a second thread writes the caller's update | 1.24, 1.22, 1.27 | 2.69, 2.56, 2.64 |
| the caller runs the writer's machine under a lock, and writes to the sockets itself | 1.19, 1.17, 1.28 | 2.50, 2.45, 2.74 |
| and only three replicas get the update at once, the others within a millisecond | 1.22, 1.19, 1.24 | 2.35, 2.34, 2.45 |
| or facts wait for eight, or 3 ms | 1.21, 1.15, 1.21 | 2.47, 2.48, 2.62 |
| both, and every log segment is made at the start | 1.19, 1.20, 1.43 | 2.38, 2.48, 8.63 |
| or one worker and the flusher spin for 1 ms before they sleep | 1.51, 1.49, 1.77 | 5.82, 5.69, 7.20 |

Then the scheduler, with the second row's build and the threads' settings changed from outside.

| | p50, ms | p99, ms |
| --- | --- | --- |
| nothing | 1.22, 1.25, 1.28 | 2.86, 2.55, 2.67 |
| slices of 100 µs for the I/O and flushing threads, so that they go first | 1.27, 1.30, 1.26 | 6.70, 2.79, 2.78 |
| and workers as batch jobs | 1.28, 1.26, 1.21 | 7.88, 2.70, 2.63 |
| workers at idle priority | 1.20, 1.23, 1.15 | 2.75, 2.69, 2.46 |
| five cores for each replica | 1.08, 1.17, 1.10 | 3.57, 6.14, 10.2 |
| and one of them each for its I/O and its flushing | 1.13, 1.28, 1.01 | 42.3, 28.4, 10.4 |

## The choice

None of it is kept.

- The caller's lock gains about 3%, which is within the spread. It makes a call block: at 30,000 a second the player ran
  1.2 ms late at p99 instead of 0.2, and on a full machine by hundreds of milliseconds.
- Writing to three replicas gains about 6%, and was the closest call. But what it saves is two replicas' turns at a shared
  disk and shared cores, which a real cluster does not have. There it would wait for the slowest of three flushes instead
  of the third of five.

So the target is missed on that machine. On a newer one the p99 is 0.47 to 0.57 of PostgreSQL's: see
[baseline.md](baseline.md#the-first-release-in-runs-of-6-s).

## Wrong guesses

- I expected the five wake-ups on the path to be the cost, and spinning to show how much could be won. Spinning doubled
  the p99, presumably because woken threads were put behind the spinner. That sent me to the scheduler's counters.
- Pinning did lower the median, and I expected it to cure the tail. It made it up to fifteen times worse, and I did not find out why.
- I suspected the log's spare segments, which a new store writes during the first minute. Making them all ahead changed nothing.

## Facts at a quiet node

The same reading turned up a cost in the other direction. A revocation waited for the writer's 1 ms tick and then for a
replica's 5 ms tick, in the hope of sharing a flush. The LDK signer lets nothing out until earlier facts are saved, so a
lone payment paid that several times. Facts now wait only while updates come less than 0.5 ms apart (246defa).
