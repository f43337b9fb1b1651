# The trace player and the local cluster

## Keeping the player out of the measurement

A counterparty needs about 230 µs to sign an update and 240 µs to check our answer. At 30,000 updates/s that is 14 cores, on the machine whose waits are being measured.

So signing runs ahead of the clock and checking behind it, and one window bounds both. A trace that fits is signed whole before the clock starts and checked after it stops. A longer one streams, on low-priority threads. Faults, chain events and closes stay outside the window: a window full of updates that wait for a heal must not hold up that heal. A test plays exactly that.

Our commitment points come from the cluster, 16 to a call. The local player could derive them from the seed, but then it would check the signer against itself, and could not play against a remote cluster.

One thread keeps the time, and hands a request to the client itself before a task takes over. It sleeps with no timer slack, and spins for the last 100 µs where there are 16 cores. Tokio's timers were never an option, since their 1 ms step is as long as a whole update. I did not measure sleeping without the spin on a large machine.

| dispatch lateness, 32 cores | p50 | p99 |
| --- | --- | --- |
| 200/s, lightly loaded machine | 0 | 0.03 ms |
| 3,000/s, pinned to 10 cores with the five replicas | not kept | 0.6 to 0.9 ms |
| 30,000/s, idle machine, which the five replicas fill | 0 | 8 to 11 ms |

In the last row the cluster was behind by 0.4 s at the median, so the player was not the limit. On a machine of its own, against a cluster that kept up at that rate, it ran 0.2 to 0.5 ms late at p99. [capacity.md](capacity.md) has the run of 50 million updates. With 200,000 channels streaming through an 8 MiB window, its peak memory was 355 MiB.

## Retrying

With no majority, one waiting request probes every 2 ms and the rest follow its success, so an outage costs no storm of retries. Past the client's limit of 8,192 updates I first retried each with back-off. They now queue in order (c7e0933). The client's thread spent about 72 µs on each saved update before and 61 µs after, in single noisy runs. The order was the better reason.

## Nothing left behind

Release builds abort on a panic, and SIGKILL runs no code, so `Drop` is not enough. `PR_SET_PDEATHSIG` would need unsafe code and a real `fork` of a large process in the middle of a timed run, and would remove no files. Instead two shells wait on pipes: one kills the children's process group, and the other then removes the folders. Tests check both SIGINT and SIGKILL.

A port found by binding port 0 and closing can be taken while its replica is dead. The cluster keeps a bound socket that never listens, which holds the port and still refuses callers.

## Partitions

A proxy that discards bytes would corrupt the TLS stream, which lost packets never do. Ours stops passing anything on, closes included, and delivers late at the heal, as TCP does. It does not model TCP's retransmission back-off, so a real heal can be slower.

## Wrong guesses

- The first full run fell behind, and I blamed a storm of hedged requests. That build simply asked all five replicas to check and sign every update.
- Settling at first reported hundreds of lost updates. The player had read the channels back before their last update.
- Mining until the HTLCs of closed channels expire would also close every open channel. Settling resolves their HTLCs first.
