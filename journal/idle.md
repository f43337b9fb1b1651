# What a replica does beside its updates

## The problem

On five hosts of 8 cores an update cost 2,000 µs, of which the watchers took 107 to 120. With 100 idle cells on them, each replica took 4.3% of a core and sent 700 packets a second.
The condition was that no claim, admission or penalty come later, and that no failure be noticed later while there is work.

## The watcher

Each change of a channel's HTLCs moved it in four ordered maps, and priced it for the ledger's distant lots. Only claims need that order. It is now made when one asks for it, which takes about as long as a new fee rate does, and is dropped when none is pending.
The status also sorted every channel with an HTLC four times a second, only to ask whether there was one. Rounds now read their records ahead, and an empty plan is not made again.

| µs for an update, on five replicas | before | after |
| --- | --- | --- |
| 20,000 channels at 2,000 a second, on a busy machine | 78 | 58 |
| five hosts at 15,000 a second | 151 | 91 |

Those are single runs. **The aim of a quarter is missed.** A quarter of what is left is cache misses on the new record and on the one that it replaces, and a tenth is freeing the latter. At 2,000 a second over a third does not depend on the rate.
Less would take a watcher that holds no record of a calm channel, which was not tried. Longer rounds would make a new writer wait.

## The rest

53f42b5b gave every role a deadline, and reached a third of the old cost. That took a method in each role, and three were forgotten at first. This design has one rule instead, in `crates/consensus/src/health/rest.rs`.

- A replica rests after a second with no write, no job, only routine messages, and nothing amiss with any of the five.
- It then ticks every 100 ms, not every 5. Every 200 ms one packet to each peer has the ping, the request for changes and the watcher's heartbeat.
- Anything else ends the rest at once, and a nudge ends the peers'.
- The shell's timers fall on common multiples. An idle watcher sleeps until its next poll or heartbeat, and keeps a list of its unspent coins.

| % of a core, with 20,000 channels and a connected writer | all | `peers` | wake-ups of `peers` a second |
| --- | --- | --- | --- |
| with the rest switched off | 4.03, 3.76, 3.62 | 2.41, 2.23, 2.13 | 393 to 397 |
| with it | 2.59, 2.31, 2.08 | 0.93, 0.84, 0.74 | 110 to 118 |

The two ran side by side, and both had the last point. Before that and the watcher's changes the watcher took 0.95 on a busier machine, and in these runs 0.38 to 0.55.

**The aim of 0.5% is missed.** Beside `peers` and the watcher, the writer's pings take 0.35, the Bitcoin node's polls 0.3 and the scrub 0.25. Each of those periods decides how soon something is noticed. There are no fewer threads.

The price is in patience. A resting replica takes a peer for silent after a stall of 300 to 500 ms, where it took 450 to 500. Its `lag_ms` goes up to about 225, and a mark may be 100 ms late. A cell with a replica down does not rest.

## Pacing a return

"Pause between batches of copies from a busy peer, while three others serve" made a spare replica copy at a quarter of its speed from a peer whose workers had a queue. Two replicas returned after 10 s, with 50,000 channels, 4,000 updates a second and two cores each.

| p99; longest wait, in ms | while they were away | in the 5 s after their start |
| --- | --- | --- |
| without | 47; 117, 29; 63, 39; 109 | 40; 90, 47; 122, 45; 155 |
| with | 45; 91, 23; 65, 36; 80 | 39; 99, 36; 122, 20; 45 |

It was removed, since the gain is within the spread and a return would take longer. I had guessed that copying takes the cores of those that serve, but the copier was not among the eight busiest threads.
The extra work was in `peers`, the watcher, loading and upkeep, and so probably on the replicas that returned. Whether pacing those helps on a host that they share is still open.
