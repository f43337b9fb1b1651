# Flushes are spaced by the machine's load

**The problem.** A pool's host runs four replicas on eight cores, and CPU is what limits it. On five such hosts at 15,000 updates a second, flushing took 370 of the 2,014 µs that an update cost, and each flush also sends its own packets. [Spacing](store-speed.md#cpu) began only at 8,000 updates a second for one replica, so each of the four flushed back to back. A [second file beside the log](side-by-side.md) would have made that worse.

**The rule.** Each replica reads how busy its cores are, four times a second. From 60% on, it spaces its flushes, by up to 3 ms at 85%. It does not below 1,500 updates a second, where one caller who awaits each answer would only be slowed. A limit that a cgroup sets on its CPU time is not seen.

## What each gap gains

Five replicas and the player shared some cores of a machine that ran nothing else, and one disk. Designs took [turns of a second](own-cores.md#the-method), four or five each. A wait is the median turn's p50 and the worst, then the median p99 and its range, in ms. CPU is all of those cores', in µs for an update. Commit 0d100aa6 has the switches.

| | 3,000 a second on 8 cores | CPU | flushes a second | 10,000 on 16 | CPU |
| --- | --- | --- | --- | --- | --- |
| the witness after the log, spaced by rate | 2.74 (3.41), 7.0 (6.2–10.2) | 1,963 | 851 | 7.63 (9.62), 19.9 (16–30) | 1,312 |
| side by side, spaced by rate | 2.72 (3.09), 10.7 (7.3–13.4) | 2,016 | 924 | 7.61 (14.4), 24.7 (19–39) | 1,334 |
| always 1 ms | 2.70 (3.15), 9.8 (7.1–11.7) | 1,955 | 743 | | |
| always 2 ms | 2.93 (3.35), 6.2 (4.6–11.8) | 1,835 | 454 | 7.54 (13.0), 20.6 (18–41) | 1,335 |
| always 5 ms | 4.82 (5.10), 9.1 (8.4–10.0) | 1,807 | 193 | 8.33 (13.0), 17.0 (15–40) | 1,324 |
| **by load, from 50% to 80%** | **3.31 (3.50), 8.0 (4.4–11.4)** | **1,855** | **409** | **8.01 (11.4), 18.8 (10–30)** | **1,332** |
| the same, with one thread for both flushes | 3.28 (3.58), 6.6 (4.6–8.5) | 1,843 | 437 | | |

- **At a rate like a pool's, spacing by load saves 8% of the machine's CPU and over half of the flushes, for 0.6 ms at the median.** That more than pays for flushing side by side. The ranges of the p99 overlap.
- **Beyond 2 ms there is little left to save.** We expected more from the packets, but the I/O threads' CPU did not fall.
- **At 10,000 a second it saves nothing,** since each flush already holds twenty updates.
- **At 15,000 on 32 cores, two thirds busy, that rule cost 5% of the p50** (5.48 against 5.20) to save 1.5% of the CPU. So it now starts at 60%, where that load gets a gap shorter than its flush. The moved rule lies between the rows above, and was not timed by itself.

## On a pool's hosts

Five hosts with four replicas each then ran once with the witness after the log, and once with both changes, at the rule's first setting. **The hosts' CPU did not fall.** They were nearly full, and other changes came in between.

| for an update, before and after | 10,000 a second | 15,000 a second |
| --- | --- | --- |
| flushes that reached a disk | 1.4, 1.1 | 0.7, 0.5 |
| the flushing threads' CPU, µs | 330, 356 | 203, 219 |
| the hosts' CPU, µs | 2,699, 2,594 | 2,125, 2,158 |

So side by side with spacing costs those threads 8% more there, and the disks a quarter fewer flushes. Presumably a flush on those hosts already takes about as long as the gap. A gap that is a multiple of the flush's own time is the next thing to try.
