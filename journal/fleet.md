# The load of 40,000 channels, from real nodes

The manual is [docs/ldk.md](../docs/ldk.md#a-fleet-of-routers), the example is in [the rig's README](../testing/ldk-rig/README.md#the-fleet), and its figures are [with the earlier ones](earlier-figures.md#a-fleet-of-ldk-routers).

## The problem

Every figure of speed came from a player that stands in for a node. One real LDK node with 40,000 channels made 26 payments a second, because LDK encodes its whole manager for each commit. We took the load
of that many channels to be 750 payments a second, which is 4,500 steps, and tried 40 routers of 1,000 channels, each with its own cluster, on five shared machines.

| aim | result | |
| --- | --- | --- |
| 750 payments a second, all checked | 746 to 751 | met |
| 25 KB logged for a payment, and 80 MB/s of disk writes | 20 to 24 KB, and 54 to 78 MB/s | met, but a lone router reached 27 KB after some minutes |
| no close and no loss with a zone down and five routers killed | none in three runs | met |
| the cluster's p99 under 15 ms | 27 to 38 for steps, 24 to 31 for commits | missed |
| a hop's p50 of 40 ms and p99 of 100 | 152 to 173, and 319 to 361 | missed |
| in that fault, waits under 50 ms and standbys within 3 s | 217 to 390 ms at most, and 3.2 to 6.6 s | missed |
| no drift in 30 minutes | in 270 s the waits held and memory grew; one router alone ran for 21 minutes | not shown |

## Bytes

One router of 1,000 channels at 19 payments a second, for 60 s, with the variants side by side on an otherwise idle 32-core machine. The figures are the medians of three runs.

| | KB in each replica's log, for a payment | hop p50, ms |
| --- | --- | --- |
| before | 220 | 58 |
| only deltas down to the byte | 122 | 60 |
| only LZ4 on entries and snapshots | 62 | 58 |
| only a log of twice the store, in place of half | 103 | 59 |
| **all three** | 24 | 61 |

Each helps twice, since a lighter entry also puts the next snapshot off. None moves the hop beyond the noise between runs, which was 57 to 79 ms.

- LZ4 is the only one that needs a new format.
- A longer log would have cut the largest store from 1.5 GiB to 1 GiB, so it stops at 32 MiB, and a large store keeps the old rule.
- Finer deltas cut a value into more spans at a start, and each delta visits every span. So the replay joins them whenever there are 4,096.
- The bytes grow with age. In 21 minutes a lone router went from 24 to 27 KB, while its store grew. It also makes twice as many commits for each payment as a router in the fleet, whose commits are slower and so larger.
- Not tried: writing over obsolete entries in place of erasing them, which would save one put for each commit.

## The hop

A forward needs three commits in a row: for the payer's signature, for the payer's revocation, and for the outgoing commitment. One commit is in flight at a time, and each begins with an encoding that stops
the whole node. A busy router therefore runs in cycles of one encoding and one wait for the cluster, and a hop takes at least four and a half of them: half a cycle's wait, the three commits, and one in which the revocation arrives.
Payments also queue on the busy channels.

| | encoding, ms | commit, ms | hop p50, ms |
| --- | --- | --- | --- |
| 100 channels, one machine, a single run of 10 s | 0.7 | 1.2 | 14 |
| 1,000 channels, one machine, before the loop's order was mended | 6.1 | 2.1 | 61 |
| the same after that, on a busy machine, in a single run | 6.4 | not noted | 52 |
| 1,000 channels, separate machines, with 8 routers on 8 virtual cores | 10 | 12 | 155 |

The next table is from one run on separate machines, in which each of five machines had one router of each variant. One of those hosts was losing 40% of its time, so only the medians mean much.

| the router's loop and the guard | hop p50, ms | |
| --- | --- | --- |
| forwards, events, messages, and then `process` | 159 | |
| messages first | 141 | kept |
| and events only after `process` | 136 | kept |
| both, and a commit's completion waits for its steps' answers | 145 | dropped |
| both, and a commit gives way once to messages that are ready | 137 | dropped |
| all four | 145 | |
| only the wait for answers; only that and giving way | 170; 169 | |

LDK takes up a finished commit only when it is asked for messages. In the first order, the forward that this frees just missed the next commit, and lost a cycle.

| on one machine | encoding, ms | hop p50, ms | |
| --- | --- | --- | --- |
| thin LTO | 6.1 | 61 | |
| without forcing the encoder's `write_all` inline | 6.2 | 61 | the inlining is kept, for one attribute |
| fat LTO and one codegen unit | 5.7 | 55 | left to the node's own build |

A fifth of the router's CPU goes to serialising public keys. LDK writes each nested record once to count its bytes and once to keep them, at every level, and it calls libsecp256k1 each time.
Its scans of every channel and monitor, several for each message, take another tenth or more. Our own comparison with the last manager takes about 3%.

### What LDK would have to offer

We found no way around the encoding without a patch. A `Writer` can end an encoding but cannot skip a channel, and the parts that a forward changes are at both ends. The manager cannot be left out of a commit, because LDK
closes a channel whose monitor is the newer. Any of these would do:

1. Each channel keeps its encoding until it changes. An earlier trial of 40 lines inside LDK halved the hop.
2. A call that writes only the channels which have changed, and the rest of the manager.
3. A start that rebuilds a channel from its monitor, so that the manager leaves the path.

## The cluster's wait

The replicas' machines were 80 to 90% busy, half of it in the kernel, and TCP's own estimate of their round trips rose to 6 to 9 ms. The replicas themselves took 4.5 to 4.8 cores, and the virtual network's tunnels about one more.
Forty clusters cannot share a flush, a packet or a wake-up, and each sends its own heartbeats and polls its own chain.

The second design was 80 routers of 500 channels on the same machines. It halved the encoding to 5.3 ms, but the replicas' machines had only 3 to 6% to spare. A commit then took 34 ms at the median, and the hop 265.
So smaller nodes help only once they can share one cluster, which needs a change to the protocol.

A standby spent 0.9 to 4.3 s reading its store from the three replicas that were left, and 0.4 to 1.0 s reconnecting. On one machine, with 100 channels, a whole takeover took 0.3 s.

## One cluster for a node

With a forward's two channels in different clusters and the node off, the preimage that one cluster saw on chain never reached the other, and a trial lost 10,000,000 sat.

| option | verdict |
| --- | --- |
| One guard in a process | A process may hold several nodes, as tests do. |
| Put the cluster in each channel's keys id | It would miss every channel that exists, and a signer provider that hands each channel to its own guard would pass. |
| Panic at the second guard | It would also stop the channels that are sound. |
| **The second guard that is given a manager raises an alarm and never signs** | A guard signs nothing before its first `process`, so there is no way round it. |

The Rust client and the gateway are never told which node they serve, so there it is only a rule in the manual.

## Wrong guesses

- We expected our encoder's small copies to be a quarter of the router's time, from a profile of a build without LTO. With LTO, inlining them gained 2% of an encoding.
- We expected an answer that arrives just after an encoding has begun to cost the most, and so made commits wait for their answers. It lengthens every cycle by more than it saves.
- A replica seemed to write 331 MB to disk for 44 MB of writes. The kernel counts a whole large folio against a process for each block that it dirties, so the example reads the device's own count.
