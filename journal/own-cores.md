# The replica's hand-offs, and cores of their own

**The problem.** With [one flush's wait](side-by-side.md), the p50 at 3,000 updates a second was still twice the yardstick's. The kernel's accounts showed why: for each update the busy threads ran for 1,750 µs and waited 1,300 for a core, on a machine with 25 idle ones. That kernel packs threads onto few virtual cores, so a flusher that wakes often finds a signature in its way.

## The method

Designs took turns of a second in one cluster under steady load, five times each in random order, on 20,000 channels with every answer checked. The machine had 32 cores and ran nothing else, and all ten files shared one disk. A cell has the median turn's p50 and the worst, then the median p99 and its range, in ms. CPU is the five replicas' flushing threads', in µs for an update. Commit 16d29eeb has the switches and the script.

## Other ways to write

| | 3,000 a second | CPU | 15,000 a second, four turns |
| --- | --- | --- | --- |
| **as it is** | **1.88 (2.07), 3.91 (3.8–4.6)** | **600** | **4.53 (5.15), 9.05 (8.8–11.5)** |
| direct writes to the log | 1.95 (1.96), 4.30 (3.3–4.4) | 603 | |
| and to the witness | 1.86 (1.99), 4.04 (3.5–4.3) | 608 | 4.64 (5.14), 9.91 (8.2–10.7) |
| the same in sectors of 512 bytes | 1.84 (2.00), 4.06 (3.8–6.2) | 586 | |
| the flusher starts the witness's write before it hands over | 1.89 (2.02), 4.23 (3.8–4.5) | 599 | |
| it spins for the witness's thread | 1.85 (2.02), 3.97 (3.7–4.5) | 647 | |
| one thread starts both writes, and flushes each | 1.95 (2.04), 4.09 (3.7–4.4) | 456 | 4.48 (4.70), 10.8 (9.2–11.9) |
| the same, with a direct log | 1.90 (1.95), 3.95 (3.4–4.5) | 467 | 4.32 (4.79), 9.41 (8.2–10.6) |
| *unsafe limit:* the witness is not flushed | 1.61 (1.65), 3.63 (3.5–3.8) | 446 | |
| *unsafe limit:* nothing is flushed | 1.32 (1.34), 3.31 (3.1–3.3) | 288 | 3.39 (3.72), 7.92 (7.5–10.8) |

None is kept. One thread saves a quarter of that CPU, but on disks whose flushes take a millisecond it would wait for two again. **With no flush at all the p50 is still 0.7 of what it was,** so no way of writing could have halved it.

## Where the threads run

Each replica had five cores in the rows that give it any. The hand-over is the time for which the flusher, with the log flushed, still waits for the witness's thread.

| | 3,000 a second | hand-over, µs | 15,000 a second |
| --- | --- | --- | --- |
| anywhere | 1.96 (2.01), 4.55 (3.3–6.3) | 133 | 4.53 (5.15), 9.05 (8.8–11.5) |
| short time slices for the I/O and flushing threads | 1.97 (2.10), 4.20 (4.0–4.3) | 96 | 4.46 (4.69), 9.49 (9.4–11.3) |
| and workers as batch jobs | 2.00 (2.15), 4.35 (4.0–5.0) | 95 | 4.65 (5.20), 11.0 (10.4–11.2) |
| each worker on one core | 1.89 (2.03), 3.76 (3.2–4.8) | 125 | |
| all replicas' workers on 20 cores, and those threads on the other 12 | 1.85 (1.87), 4.44 (4.0–5.2) | 95 | 4.44 (4.53), 9.70 (8.6–9.9) |
| a core for the I/O thread and one for both flushes, with workers anywhere | 1.74 (1.75), 4.46 (3.7–4.7) | 43 | 5.12 (5.53), 10.8 (10.6–11.5) |
| each replica anywhere on its five | 1.71 (1.78), 4.08 (3.3–5.5) | 96 | |
| those threads share two of them, and workers three | 1.65 (1.71), 3.77 (3.2–4.5) | 69 | |
| a core for each of the three threads | 1.60 (1.66), 3.60 (3.5–3.8) | 99 | |
| **one for the I/O thread, one for both flushes, and three for workers** | **1.56 (1.58), 3.59 (3.1–3.8)** | **32** | **4.48 (5.64), 13.6 (12.1–22.0)** |
| the same, with direct writes | 1.53 (1.59), 3.50 (3.3–4.8) | 31 | |
| the same, with the player on its own seven | 1.60 (1.64), 3.96 (3.5–6.0) | 27 | |

Keeping the witness's thread on whichever core the flusher is on needs no core of anybody's own. It saved 7% of those threads' CPU, and left the wait as it was: 1.83 (1.94) against 1.82 (2.02). It is not kept.

## The choice

`own_cores` is the bold row, and takes a fifth off both figures at 3,000 a second. Two fifths of that gain need the workers kept away, so it pays in full only where no other busy program shares the cores. At 15,000 three cores were too few for the workers, and the p99 rose by half.

The setting itself, with five cores each, then took five turns of 2 s beside the yardstick. The p50 and p99 went from 2.06 and 4.60 (4.1–5.5) to 1.54 and 3.78 (3.7–4.3), and the replicas' CPU fell by 8%. The yardstick had 1.06 and 2.30.

It is on by itself only where the kernel says that the cores are the replica's alone, and there are at least eight. That is a cgroup partition with one process. An affinity mask shows nothing, since a pool's four replicas have the same one, and would all choose the same two cores. Choosing idle cores at run time was not built: at best it reaches the row with workers anywhere, whose p99 gains nothing.

It has not been timed on separate hosts, or on a kernel that spreads its threads. Much of the gain may belong to this one.

## Wrong guesses

- We expected direct writes to save CPU, as they had in a bare loop. Nearly all of a flush's cost here is waking threads and the virtual disk.
- We expected the witness's thread to want a core of its own. It is quicker and cheaper on the flusher's, where handing over interrupts no other core.
- We looked for one cause of the replicas' CPU, and the profile has none. Workers take 46%, nearly all in libsecp256k1. The I/O thread takes 17%, with no function over a twentieth of it but copying, which is spread over twenty callers. The newest libsecp256k1 can still be reached only through unsafe calls, or a binding that doubles the cost of signing.
