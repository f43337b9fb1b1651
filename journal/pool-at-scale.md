# A pool at full size, and on separate machines

These runs were of [unreleased work](unreleased-work.md), and the commits named here belong to it. Writers now go by [the replicas' queues](crowd-queue.md).

## Questions that one machine cannot answer

1. **Does a move survive lost writes and a one-way partition?** On one machine a power cut keeps the page cache, and a proxy stands in for the network. The least that shows it is six 2-core hosts with one cell and one standby, three of them with etcd, and a player.
2. **Do cells that share a disk and a network card add up?** On one machine all 60 replicas share one disk and 32 cores. Seven 8-core hosts with six cells should hold 14,000 updates a second, and 8,000 without the largest zone. Only then are 15 hosts worth a run.
3. **Why do connections fall silent, and which packets, flushes and wake-ups can a loaded pool do without?** One machine drops no packet, and its loopback makes packets cheap. Five 8-core hosts with four cells at 20,000 a second load each host as 15 would be at 60,000.
4. **Does the rate that five hosts hold grow threefold on 15, and does a repair there make updates wait?** Five hosts have no standby, and one machine has too few cores. It takes 15 hosts, and a player for each of the 12 cells.

Up to the section on five hosts, every figure is from a single run of an optimised build without LTO. The separate machines were virtual, their processors differed between runs, and their network was a tunnel that took about a tenth of each host's CPU.

## Opening a million channels

It took 390 s. The player opened channels in the order of their numbers, so each batch gave each of a thousand nodes two, and every request had packets and flushes of its own. It also prepared a batch only after sending the last.
Opening 48 for each node in turn, with the next batch prepared meanwhile, took 129 s, and 159 s in a later run. The two changes were not timed apart. Curve arithmetic is now 30% of a profile, and the product was not changed.

## One machine

These runs had 32 cores, one disk, 12 cells, about 1,000 nodes, a million channels and 3,000 updates a second. A node that makes three updates a second shares no packet and no flush, so an update costs the replicas 5.3 ms of CPU and the disk 17 writes. That takes 19 cores before any fault.

| scenario and build | verdict | waits |
| --- | --- | --- |
| `pool-mass-close` | 74 violations for late penalties, which took 4 blocks | 3 to 6 s from the close to the end |
| `pool`, with each update started on its node's reader | safety kept, but nodes stalled for over 5 s | up to 613 ms during moves, and 9.6 s when the zone returned |
| `pool`, with the hosts at a lower priority than the player | no promise broken, and 12 stalls | up to 551 ms during moves, and 5.4 s when the zone returned |

**The aim of 250 ms is missed.** In the last run a drain also ended 172 s after it was due, against at most 17 s in the run before. I did not find why. The player gives its orders one at a time, and each `pool host add` rewrites the bundles of many nodes.

Three causes were the test rig's.

- The simulated chain wrote out a full block under its lock, so 60 replicas got it one at a time, over more than 3 s of a block's 5. With that mended, a run with 100,000 channels and 2,000 updates a second confirmed 10,000 closes in 5 blocks for 1.48 times the least fee, and punished 100 cheats in 2. It has not been repeated with a million.
- One thread of the player wrote every node's packets, at 230 µs an update. I first handed each update to its node's reader, in "Keep the player and the simulated chain from holding up a pool". Updates then stood in the readers' queues instead. The client now limits what a calling thread sends, so I took that out.
- When a zone returns, 24 replicas load their stores, catch up and look up every funding, at about 3 s of CPU for each 50,000 channels. The player's nine readers then got a fifth of a core each.

| a zone returns, with 240,000 channels at 4,000 a second | longest wait |
| --- | --- |
| updates start on the readers | 4,436 ms |
| updates start on the player's own thread | 3,712 ms |
| **and the hosts run at a lower priority** | 341 ms |

I expected the last change to cure the full size too, and it did not. I have no profile of that moment at full size. Pacing a restarted replica's look-ups, and a control group for each host, are the next things to try.
The lower priority first applied to every pool. `pool-splits` then stalled for 6.3 s at the size for two cores, on a machine with a load of 690. It now applies only above 64 nodes.

## Moves on separate machines

The pool was set up as the manual says, but with the units' commands run by a script, since the machines had no systemd. Twenty nodes made 600 updates a second over 40,000 channels for 270 s, through ten moves.

- A power cut that dropped unflushed writes struck a successor just after it was accepted, an incumbent just after the order, and a voter. Another struck a successor and a peer just after a move.
- Two hosts were cut off one way, one in each direction, until they were replaced. The second ran the placer. One successor could not be heard by two peers.
- All six hosts lost power within a second of the last move's end.

All 161,711 saved updates held, 150 closes were in time, and 30 cheats were punished within 2 blocks. No update waited over 79 ms before the blackout, and saving resumed 3.4 s after the machines started.
The player knows of no outside fault, so it first called the blackout a violation. With the power cuts added to the record, both checkers found none. The partitions were not added.

## Cells that share hosts

Seven hosts of 8 cores held six cells, 498 nodes and 500,000 channels. The waits are the range of the p99 over each player's stretches of 10 s, in milliseconds.

| run | 8,000 a second | 14,000 | 20,000 |
| --- | --- | --- | --- |
| three players | 14 to 47, through a power cut and a repair; 35 to 84 without the largest zone | 40 to 3,356 | 293 to 3,026 |
| three players, cheaper updates, older processors | 15 to 23 | 948 to 27,597, with nodes stalled for over 5 s | 2,906 to 27,120 |
| six players, and a later build | 7 to 8 | 12 to 47 | 125 to 298 |
| six players, a later build again, older processors | 22 to 25; 56 to 100 without the largest zone | 48 to 204 | |

The last run cut the power of that zone at 8,000 a second. At 14,000 it cut one host's for 5 s, and another's until it was replaced. All 2,159,408 updates were saved, and no promise was broken.
The longest waits were 689 ms when the zone went, 1,090 when it returned, 626 for the reboot and 1,894 during the repair. In the first run, the reboot and the repair came at 8,000 a second, and no update waited over 120 ms for them.
I did not tell the processors' part in the last run from the build's.

In the first two runs, connections fell silent for 2 s, 3,000 times in the second. Replicas then copied from each other what they had missed, on up to 4 cores. One overloaded machine showed neither, and nor did six players, each of which sent 42,000 packets a second at 14,000.
So the players' tunnels were probably full, but I counted retransmissions only in the third run, which had next to none. A quiet node has one connection to each replica, and no spare to turn to.

In the third run, at 14,000 a second, the hosts used 39 of their 56 cores, or 2.8 ms an update. In a profile, signatures took 11 cores, the threads that read 11, the tunnel 5, flushes 4 and the watcher 1.
By cores, 60,000 a second on 15 hosts is 28,000 here, and 20,000 already misses a p99 of 25 ms. So 15 hosts were not run then. I expected them to carry about 30,000.

## Five hosts: where the cores go

Five 8-core hosts held four cells. Each cell had 83 nodes, 83,333 channels and an 8-core player of its own. Every machine logged its threads' CPU, its stolen time and its dropped packets each second.

At 13,000 updates a second on Zen 4, an update cost the hosts 2.5 ms. The aim of 60,000 on 15 hosts allows 2.0 with no core idle.

| µs for an update, on all five | |
| --- | --- |
| workers, mostly curve arithmetic by earlier profiles | 854 |
| the threads that read | 455 |
| the tunnel | 417 |
| flushing, and the kernel's workers | 312 |
| stolen by the hypervisor | about 300 |
| the watcher | 82 |

No one part is the limit. Only the workers' cost stays the same as the load grows. On Zen 5 the whole fell from 4.0 ms at 6,000 a second to 1.65 at 20,000, as packets and flushes were shared, and 20,000 were saved for 15 s at a p99 of 209 ms.

### The stalls with no fault

In the first run, at 12,000 a second, two of the four players waited for seconds.

| player | cores stolen, of 8 | packets dropped a second | longest wait, ms |
| --- | --- | --- | --- |
| 1 | 0.4 | 0 | 525 |
| 2 | 0.8 | 0 | 925 |
| 3 | 3.3 | 1,124 | 3,578 |
| 4 | 5.0 | 1,929 | 13,826 |

A starved machine's network interface drops packets, TCP backs off, and the connection falls silent. On 15 hosts, every wait of over 1.1 s with no fault and no overload was on a player that dropped packets.
That explains these stalls. It does not show that a node is never starved by an overloaded cluster.

### A short wallet costs a round

I counted what each packet held. About 45% of the updates first asked all five replicas whether their HTLCs were forwards.
`replay` funds the reserve for the channels alone, 14 BTC, and with 182,000 HTLCs pending `status` recommended 80. A writer asks that question only when [it would decline a forward](forwards.md).
From then on each cell got 75 BTC more. The earlier runs on seven hosts probably paid this round too. I did not time it alone.

### Second designs

They are in "Try ways to make a loaded pool cheaper, each behind a switch". All machines changed switches together every 4 or 5 s within one run, so that each design met the same neighbours three to nine times. The first second of a turn is left out.
Compare rows only within a run. The builds had no LTO.

| run 1, 10,000 a second | µs an update | p50, ms | p99 |
| --- | --- | --- | --- |
| no change | 2,984 | 13.2 | 60 |
| flushes 2 ms apart | 2,910 | 11.9 | 45 |
| the reading thread wakes once a millisecond | 2,913 | 11.5 | 53 |
| revocations wait up to 20 ms, twice, for an update's packet | 2,857 | 10.2 | 50 |
| pings five times a second, in an update's packet | 2,914 | 10.6 | 60 |
| no vouchers | 2,942 | 11.2 | 65 |
| nodes rest 5 ms after each send | 2,925 | 13.2 | 57 |
| a further worker wakes only for three waiting jobs | 2,830 | 9.4 | 46 |
| a thrifty quorum: three replicas at once, and two in batches | 2,847 | 12.2 | 39 |

Waking fewer workers helped most, and one host's workers used 2.5 cores while another's used 0.35. Four replicas each reported the host's eight cores as their own, and nodes [steer signatures](signature-duties.md) by that number.

| run 2, 13,000 a second | µs an update | p50, ms | p99 of each turn |
| --- | --- | --- | --- |
| no change | 2,512 | 27.1 | 158, 200, 158, 230 |
| fewer wake-ups of workers | 2,446 | 19.3 | 114, 90, 94, 143 |
| nodes count on two workers | 2,434 | 18.5 | 92, 49, 106, 85 |
| **and only two run** | 2,433 | 16.8 | 83, 40, 62, 101 |
| two, and fewer wake-ups | 2,429 | 16.4 | 57, 31, 88, 92 |

| run 3, 13,000 a second, with two workers | µs an update | p50, ms | p99 |
| --- | --- | --- | --- |
| no other change | 2,601 | 27.1 | 181 |
| spaced flushes | 2,572 | 25.0 | 137 |
| the reading thread's naps | 2,595 | 26.0 | 161 |
| held revocations | 2,534 | 22.2 | 124 |
| fewer pings | 2,562 | 23.6 | 151 |
| those four together | 2,486 | 18.2 | 102 |
| the thrifty quorum | 2,520 | 27.1 | 181 |

I expected the thrifty quorum to win. It saved a tenth of the packets and 3% of the CPU, and no wait.
Each of the other four saves under 3%. Held revocations only move the wait to a call that the player does not time, and that an LDK node waits for. Spacing and naps would slow a lightly loaded cell, and fewer pings delay news of a failure.

**I chose a share of the cores**, as the default of `host.workers`, in "Give each replica of a pool's host a share of its cores". It was reverted while [a bug that could make a penalty late](bugs/slow-to-bid-after-a-reorg.md) was open, so operators set it by hand.
A check with the real setting was inconclusive. At 14,000 a second for 17 s, just after a restart, and with 9 to 18% of the cores stolen, the p99 was 255, 1,339 and 2,441 ms with eight workers. In turn with those, it was 556, 1,164 and 148 with two.

## Fifteen hosts

The figures are in `docs/pool.md` of 53f42b5b. The rates took turns within one play, a minute each, and the first half of two minutes at 18,000 is left out, since it drained the overload before it. Waits are rounded up by at most 2%.
**The aims are missed:** 60,000 a second, a p99 of 25 ms, and 250 ms through faults at 30,000. The hosts were of an older processor than the five, and one of them had over half its cores stolen.

Twelve cells fall into three groups of five hosts that share nothing but the chain. Offered 20,000 a second for 30 s, one group alone saved 18,900. Over the same stretch of the three overloads, all three saved 51,400, 53,500 and 53,300, which is 0.91 to 0.94 of linear.

Power cuts dropped unflushed writes. The zone was cut off first, and came back after about 20 s. On five hosts, the replaced host returned empty, and was trusted in 15 s. On 15 it stayed away, `repair_after_s` was 10, and its four replicas were trusted elsewhere within 34 s at 30,000 a second.
The player and the audit both judged the runs with faults, and found no promise broken. On 15 hosts, 11 of the 36 plays had stalls of under 5 s. Neither checker was told of the faults, so neither excused a wait for them. These traces had no closes or cheats.

With a zone down, nine hosts saved 29,200 of 30,000 a second, so a backlog grew. At 18,000, leaving out the starved player, the cells of the starved host waited up to 1.3 s, and the others up to 0.6.
With two replicas away, every update waits for the slowest of the rest.
