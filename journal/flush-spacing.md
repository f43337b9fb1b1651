# Flushes are spaced by the machine's load

**The problem.** A pool's host runs four replicas on eight cores, and CPU is what limits it. On five such hosts at 15,000 updates a second, flushing took 370 of the 2,014 µs that an update cost, and each flush also sends its own packets. [Spacing](store-speed.md#cpu) began only at 8,000 updates a second for one replica, so each of the four flushed back to back. A [second file beside the log](side-by-side.md) would have made that worse.

**The rule.** Each replica reads how busy its cores are, four times a second. From half on, it spaces its flushes, by up to 3 ms at four fifths. It does not below 1,500 updates a second, where one caller who awaits each answer would only be slowed. A limit that a cgroup sets on its CPU time is not seen.
