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

None of it was kept then. [A second look](#a-second-look-on-linux-73) kept the short slices.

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

## A second look, on Linux 7.3

The builds took turns of 2 s on one idle 32-core machine, beside the [floor and the yardstick](roofline.md). Each figure is a run's median turn, in ms.

| 3,000/s, six runs | p50 | p99 |
| --- | --- | --- |
| the floor | 0.66 to 0.76 | 1.10 to 1.29 |
| the yardstick, unpinned | 1.38 to 1.61 | 3.75 to 4.56 |
| 0.3.0 | 1.51 to 1.78 | 3.30 to 4.06 |

So the product is level with the yardstick there, and both are far from the floor. The kernel's counters show where an update's 2,050 µs of CPU go, and that its threads spend another 1,450 waiting for a core.

| for each update | running, µs | waiting for a core, µs | times scheduled |
| --- | --- | --- | --- |
| the workers | 830 | 385 | 3.7 |
| the five flushers | 400 | 420 | 7.0 |
| the five I/O threads | 350 | 310 | 4.1 |
| the writer's readers and sender | 220 | 255 | 3.9 |
| the player | 190 | 135 | 2.6 |

Each change was timed by itself, in turns with the same build without it. Commit 053a6aa has the first three behind variables of the environment, and the others were set from outside.

| change | p50, against the control | p99, against the control | kept |
| --- | --- | --- | --- |
| All duties go to one replica while the load is light | 1.76, 1.69, 1.63 against 1.89, 1.76, 1.77 | 4.46, 4.19, 4.27 against 4.83, 4.34, 4.20 | no |
| Vouchers wait 3 ms for an update's packet, and facts leave from their caller's thread | 1.80, 1.78, 1.72 against the same | 4.51, 4.32, 4.39 | no |
| The player takes its answer on the reading thread | 1.76, 1.65, 1.64 against the same | 4.82, 4.43, 3.93 | no |
| Each worker has a core of its own | 1.81, 1.82, 1.78 against 1.85, 1.81, 1.78 | 4.46, 4.22, 4.46 against 4.56, 4.51, 4.19 | no |
| Slices of 100 µs for the I/O, flushing and writer's threads | 3% lower, in six runs of six | 3.15 to 3.61 against 3.30 to 4.06, lower in six of six | **yes** |
| The same on a later build, in two runs | 1.96, 1.52 against 2.06, 1.57 | 4.39, 3.31 against 4.76, 3.18 | |
| The same at 15,000/s | 7.8, 2.3 against 10.5, 2.8 | 21, 7.1 against 32, 11.6 | |
| The same at 3,000/s on eight cores | 1.73, 1.65 against 1.88, 1.44 | 5.4, 4.7 against 9.6, 4.9 | |
| Workers as batch jobs, beside the short slices, at 15,000/s | 8.0, 2.4 against 7.8, 2.3 | 36, 8.0 against 21, 7.1 | no |

Short slices had shown nothing in the first look. They cost 3 to 5% more CPU at 3,000 a second, since more wake-ups preempt, and they need the one `unsafe` call in the project, because no kept library wraps it.
The first three changes move the median and hardly the p99, which is the figure that counts. The third would also flatter us, since a real node takes its answers on a thread of its own.

I expected one busy replica's workers to run faster for their warm caches. They took 830 µs either way.

## Why the first version is still faster at this rate

At 3,000 a second on one machine, the [first whole version](baseline.md) has a p99 of 2.6 to 2.8 where we have 3.2, though it uses more CPU. Its client had one thread, which was 70% busy and so
waited 20 µs an update for a core. Our three wait 190. I took that for the cause, and tried to undo each difference (commit 51d7ac1). Each row took turns with its control.

| change | p99, in each run | the control's |
| --- | --- | --- |
| The workers keep the usual time slice | 3.18, 3.86, 3.39, 3.31 | 3.46, 3.65, 3.64, 3.36 |
| One replica checks, and another signs | 3.35, 3.99, 3.46, 3.21 | the same |
| No vouchers, for 150 to 230 µs more CPU | 3.56, 3.56, 3.49, 3.25 | the same |
| The sending thread writes every update | 3.44, 3.74, 3.39, 3.48 | the same |
| One reading thread, and the usual slice for workers | 5.79, 5.02, 3.47 | 5.22, 5.15, 3.28 |
| That thread also sends | 7.42, 5.94, 3.92 | the same |

The host was busy in the first two runs of the last two rows. No row gains more than the runs differ, and the one thread loses: its wait for a core fell to 64 µs, but answers then queue behind its sending.
So none is kept, and the cause of the gap is not known.

## Facts at a quiet node

The same reading turned up a cost in the other direction. A revocation waited for the writer's 1 ms tick and then for a
replica's 5 ms tick, in the hope of sharing a flush. The LDK signer lets nothing out until earlier facts are saved, so a
lone payment paid that several times. Facts now wait only while updates come less than 0.5 ms apart (246defa).
