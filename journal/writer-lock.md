# The writer's lock, and who sends

These trials were made on [53f42b5b](unreleased-work.md). [A later entry](writer-hand-overs.md) says what is kept.

## The problem

At 3,000 updates a second the p99 was no better than 0.4.0's, and the p50 was 1.4 times [the yardstick's](roofline.md). At 15,000 a second the p50 was 1.6 to 2.7 times the yardstick's.
Earlier trials had looked only inside the replicas.

All figures are from a 32-core Zen 3 virtual machine that ran nothing else, with thin LTO, stores on disk and 6,000 to 10,000 channels. Builds took turns under `scripts/update_cost.py`.
Each cell is the median turn's p50 and p99 in ms. One build's p50 ranged from 1.47 to 1.75 between runs, so compare only within a run. There, **3% in a p50 and a fifth in a p99 mean nothing**.

The commits "Try a timeline of each update, with switches" and "Try polling before sleeping, and other threads for the writer" have the trials.

## Where the wait goes

Every process noted the time of each step. The *tail* is the mean of the slowest 2% of updates, without the slowest 0.2%. Figures are in µs.

| step | 3,000/s: p50 | tail | 15,000/s: p50 | tail |
| --- | --- | --- | --- | --- |
| **the duty:** until its replica reads the update | 128 | 459 | 190 | 1,808 |
| until both workers have begun | 184 | 560 | 376 | 2,971 |
| until both have ended | 419 | 791 | 412 | 598 |
| until the writer reads the answer | 122 | **974** | 447 | **5,397** |
| **the third share:** until its replica reads the update | 169 | 287 | 201 | 1,359 |
| until the flusher takes it | 240 | 419 | 583 | 1,659 |
| appending, writing and the witnesses | 44 | 87 | 106 | 387 |
| `fdatasync` | 341 | 491 | 419 | 777 |
| until the writer reads the answer | 126 | **728** | 350 | **5,194** |

In the tail, the largest step was an answer lying in the writer's socket. Its threads waited over 60 µs for their own lock about once in four updates, at the median for 160 µs, although an update needs it for only about 22 in all.
`parking_lot` yields the core almost at once and then sleeps, and on this machine a wake-up takes about 75 µs.

## What each change gains by itself

1. **A thread spins for the lock**, for up to 100 µs. Rows marked * spun for up to 200.
2. **Only the sending thread sends.** Below 30 channels in flight, a caller or a reader used to write the five packets itself. That saved a wake-up, but answers and results waited meanwhile.

| offered | turns | before | the spin alone | the sending thread alone | both |
| --- | --- | --- | --- | --- | --- |
| 150/s | 4 | 1.31, 2.5 | 1.41, 2.8 | | 1.38, 2.5 |
| 1,000/s* | 4 | 1.39, 3.4 | 1.36, 3.2 | | 1.33, 2.8 |
| 1,000/s | 4 | 1.36, 2.9 | 1.32, 2.7 | | 1.33, 2.7 |
| 3,000/s* | 7 | 1.51, 3.9 | 1.40, 3.1 | 1.52, 3.4 | 1.46, 3.6 |
| 3,000/s | 8 | 1.75, 4.4 | 1.66, 4.2 | | 1.68, 4.0 |
| 8,000/s* | 4 | 1.98, 6.6 | 1.78, 4.9 | | 1.65, 4.7 |
| 10,000/s | 4 | 2.57, 8.4 | 2.27, 7.7 | | 2.11, 6.4 |
| 15,000/s* | 3 | 2.92, 17.6 | 2.57, 12.9 | | 2.47, 9.6 |
| 40 nodes, 2,000/s | 4 | 1.54, 3.3 | 1.55, 3.4 | | 1.55, 3.1 |
| 40 nodes, 8,000/s | 4 | 2.60, 8.2 | 2.48, 9.1 | | 2.41, 7.7 |

Both are worth keeping. The second gains 4 to 7% at the median from 8,000 a second, and may cost up to 4% at 3,000. It also removes a budget for helping, and a call then never writes to a socket.
Together they add 5 to 9% to a lone writer's CPU from 3,000 a second. No test guards either, since only timing shows them.
With both, the tests of the client, writer, replica, gateway and server passed, and so did 48 fault tests. The LDK crate's tests and the simulator were not run to the end.

| both changes | the yardstick | 0.4.0 | before | after |
| --- | --- | --- | --- | --- |
| 3,000/s, 12 turns, on a host that stalled in some | 1.28, 3.2 | 1.84, 5.3 | 1.75, 4.7 | 1.63, 3.6; a second copy 1.66, 3.7 |
| 15,000/s, 4 turns | 1.67, 8.0 | | 2.72, 13.3 | 2.34, 14.6 |
| 22,000/s, 2 turns, which neither holds | | | 44, 270 | 19, 55 |
| four cores in all, 1,000/s | | | 1.56, 5.1 | 1.54, 4.5 |
| four cores in all, 2,000/s | | | 2.95, 26 | 2.26, 12 |
| one core in all, 200/s | | | 3.99, 19 | 4.16, 22 |
| a machine at a load of 178, 1,500/s | | | 48, 249 | 48, 322 |
| a starved host, 15,000/s | 117, 731 | | 305, 1,756 | 682, 2,707; a second copy 829, 2,865 |

Where a holder often loses its core, the spin is wasted, and the last three rows may show that.
**The aims for the p50 are missed:** it is 1.3 times the yardstick's at 3,000 a second and 1.4 times at 15,000, against 1.1 and 1.2. The floor and the first version were not in these runs.

## What is in the way

**The yardstick's lead at 3,000 a second comes from its caller living on its one event loop.** Given a caller on another thread, as a library has, it is level with the product:

| one run, before the changes | p50, p99 | CPU in µs: replicas, writer |
| --- | --- | --- |
| the yardstick | 1.20, 2.7 | 1,391, 211 |
| with one replica both checking and signing | 1.18, 2.7 | 1,383, 205 |
| with the caller on its own thread (`--caller direct`) | 1.62, 3.7 | 1,351, 228 |
| both, and the product's threads in the replicas | 1.56, 3.7 | 1,349, 222 |
| the product | 1.64, 3.6 | 1,775, 326 |

[One loop for the product's writer and player](writer-threads.md) gained nothing, and was three quarters busy. The writer would first have to cost as little as the yardstick's.

The guest's kernel starts with `sched_vcpu_pack=15`, which by its name is why threads queue for a core while most are idle. Giving each replica five cores and the player six, as if they had machines of their own, took 1.69 and 4.1 to 1.41 and 4.1.
That belongs to the test bed, so the player does not do it.

In one run at 15,000 a second, 98% of the tail lay in the first tenth of each turn, where the load steps up from nothing. Short turns measure that step, and no steady p99.

## What failed

| 3,000/s | with it | without it | why it is not kept |
| --- | --- | --- | --- |
| workers as batch jobs, and slices of 100 µs for the other threads | 1.53, 3.6; 1.56, 3.5 | 1.69, 4.0; 1.68, 4.0 | **It gained twice.** But `sched_setattr` needs `unsafe` or a new dependency, and it is untried on a full machine |
| workers at idle priority | 1.49, 3.8 | 1.69, 4.0 | Any other program could starve them |
| the writer's reader polls for 2 ms before it sleeps | 1.32, 3.2 | 1.40, 3.1 | It takes 200 µs more CPU for an update, and the p99 is no better |
| every other lock spins too, by a preloaded `sched_yield` | 1.65, 4.1 | 1.68, 4.0 | Only the writer's is contended |
| a log that bypasses the page cache | 1.61, 4.1; 1.42, 3.7 | 1.69, 4.1; 1.40, 3.1 | The gain did not repeat |
| log segments made in writes of one page | 1.51, 3.6 | 1.53, 3.7 | No gain |
| replicas beat apart | 1.52, 3.7 | 1.53, 3.7 | No gain |
| the allocator keeps freed pages; and uses huge ones | 1.51, 3.6; 1.51, 4.6 | 1.53, 3.7 | No gain |
| facts wait 5 ms for company | 1.66, 4.6 | 1.69, 4.1 | No gain |
| no scrub; the durable witness flushed every 4 s | 1.51, 3.6; 1.47, 3.4 | 1.53, 3.7 | These only measure a limit |

| 15,000/s, before the changes | with it | without it |
| --- | --- | --- |
| 16 workers, not 8 | 2.72, 11.4 | 2.69, 14.6 |
| flushes are not spaced | 2.79, 11.6 | the same |
| no answers are held | 2.70, 15.1 | the same |
| twice the pause; a quarter of it | 2.49, 12.2; 4.62, 16.0 | 2.79, 12.4 |
| the player takes results on another thread than the reader | 2.93, 15.3 | the same |

The pause probably mattered because it also decided who sent.

Fat LTO with one codegen unit had not finished building after 330 s on 32 idle cores, so it was not timed.

## An idle replica

With 40,000 channels, just opened, it takes 1.8 and 2.3% of a core in two runs. **The aim of 0.5% is missed.** Nothing here was kept.

| % of a core | scrub | I/O | watcher | calls to Bitcoin | all |
| --- | --- | --- | --- | --- | --- |
| as it is | 0.66 | 0.50 | 0.38 | 0.33 | 1.79 |
| with no scrub | 0 | 0.50 | 0.35 | 0.32 | 1.13 |
| **a second run:** as it is | 0.76 | 0.57 | 0.40 | 0.39 | 2.25 |
| the allocator never gives pages back | 0.33 | 0.54 | 0.37 | 0.36 | 1.48 |

Half of the scrub's cost is probably page faults, since it reads each segment of the log whole into new memory. Reading a frame at a time should save that, and is not built. The rest is work whose period decides how soon a failure is noticed.

## Wrong guesses

- I expected the beat that all five replicas share to make the tail, by stalling them together.
- For one round I believed that spinning gained a fifth. My harness had read `QW_LOCKSPIN=200` as its own `PIN=2`, and pinned those builds to cores. Those rows are left out.
  Polling in the replicas' threads ran only so. Against builds pinned alike, the I/O thread's gained 9% at the median for two thirds more CPU, and the flusher's and workers' gained 4% or lost.
- One run of 18 builds met a starved host, where even the yardstick's p50 was 14 ms. It is left out too.
