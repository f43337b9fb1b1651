# The figures of earlier builds

The manual had these until 0.7.0, and [now has only that release's](../docs/performance.md). They are kept for what has not been measured again: one cluster on separate machines, the long run, old stores, the gateway's capacity and the LDK fleet.

Figures are for release 0.2.0 (be3dabd) unless they name another commit or release. *The first release* is c3ff13a. Traffic is skewed and averages 2 HTLCs over 40,000 channels.
TLS and flushes are on, and every secret and signature is checked. A run lasts 60 s. A rate *holds* if every update is saved and the whole run's p99 is under 25 ms.

Waits are in milliseconds, counted from when an update was due. Figures side by side are separate runs, each with a new trace and a new cluster.

| setup | hardware | round trip from the player, ms |
| --- | --- | --- |
| zones | Five 8-core AMD EPYC (Zen 5) virtual machines in three zones, and the player on a sixth in the first zone | 1.6 to 2.6 in its zone, 2.4 to 3.3 to the others |
| one site | Six more such machines, with no delay added | 1.1 to 3.5 |
| one machine | A 32-core EPYC virtual machine. Five replicas and the player share it and one disk | loopback |
| small machine | The same with 8 cores | loopback |

A round trip is the median of 60 one-byte TCP echoes just before a run. The network between machines runs through tunnels, which take about half a core on each.
All hosts had other tenants, and the same build's waits can differ by half or more from one hour to the next.

## At 9b197bac, on the way to 0.7.0

These figures are for 9b197bac, on one machine that ran nothing else. Each cell has three runs. [The journal](time-table.md#every-target-at-9b197bac) sets them against our targets, most of which are missed.

The builds took three turns in each run, of 2 s at 3,000 updates a second and 3 s at 15,000, with stores on disk. A figure is the median turn's. The yardstick is [the least that any design with these signatures can do](roofline.md).

| 3,000 a second | p50 | p99 | the replicas' CPU, µs |
| --- | --- | --- | --- |
| the yardstick | 1.12, 1.20, 1.07 | 2.5, 2.5, 2.3 | 1,335, 1,422, 1,331 |
| 0.1.0, at b4c7938 | 1.35, 1.47, 1.35 | 3.0, 3.1, 2.9 | 1,866, 1,999, 1,897 |
| 0.6.0 | 2.41, 2.74, 2.59 | 4.5, 4.8, 4.6 | 1,724, 1,818, 1,780 |
| 9b197bac | 1.83, 1.94, 1.73 | 3.9, 3.6, 3.4 | 2,054, 2,088, 1,998 |
| with `own_cores`, and five cores for each replica | 1.40, 1.45, 1.32 | 3.5, 3.4, 2.8 | 1,845, 1,887, 1,805 |

| 15,000 a second | p99 of the first second | p50 after it | p99 after it | the replicas' CPU, µs |
| --- | --- | --- | --- | --- |
| 0.1.0 | 16, 13, 13 | 3.7, 2.4, 3.1 | 8.9, 5.9, 7.7 | 1,332, 1,298, 1,341 |
| 0.6.0 | 29, 28, 48 | 9.4, 5.9, 6.7 | 23, 15, 15 | 1,219, 1,173, 1,210 |
| 9b197bac | 27, 16, 18 | 6.5, 4.6, 4.6 | 15, 9.9, 11 | 1,261, 1,226, 1,253 |

For the top rate, the load rose every 6 s, and each step's first second is left out. No rate was held for a minute, so these flatter both builds.

| | p99 at 16,000/s | p99 at 19,200/s | saved a second, of 22,400 |
| --- | --- | --- | --- |
| 0.6.0 | 18, 17, 20 | 55, 65, 74 | 21,454, 20,793, 20,921 |
| 9b197bac | 9.5, 15, 11 | 40, 55, 44 | 21,620, 20,962, 20,823 |

[The scenes of scale](../testing/scale/README.md) ran two at a time, on 16 cores each, and kept every promise:

| scene | result |
| --- | --- |
| `share`: 83 nodes at 5,000 a second, on replicas of two cores in zones | a p99 of 15, 13, 15 |
| `hosts`: the same load, as one host fails and returns | longest wait 136, 94, 119 |
| `zones`: half that load, as a zone fails and returns | longest wait 78, 62, 54 |
| `gray`: one or two slow disks or links | longest wait 28, 20, 22. With three slow, 386, 359, 305 |
| `overload`: 1,000 nodes offer 9,000 a second to replicas of one core | 4,360, 4,395, 4,386 saved a second. The worst-served node gets 0.63, 0.72, 0.66 of its share |
| `idle`: 20,000 channels, just opened | a replica takes 3.2, 3.7, 4.3% of a core |

## Against the floor

On separate machines, release 0.3.0 is **about as fast as 0.2.0**, so the later sections' figures for 0.2.0, from calmer hosts, are the best guide to it. The *floor* only sends an update's bytes to five disks, and the *yardstick* adds TLS and the signatures.
[All four take turns](roofline.md#the-method) of 2 s on the same machines, at one site, while the hosts were busy. Each figure is the p50 and p99 of the median turn.

| offered | floor | yardstick | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- | --- |
| 3,000/s, at 587da03 | 5.3, 12 | 5.7, 13 | 7.9, 18 | 7.7, 17 |
| 15,000/s, at af1fd10 | 3.7, 6.7 | 5.9, 14 | 10, 23 | 9.1, 22 |
| the same, on busier hosts | 6.2, 13 | 9.3, 20 | 15, 43 | 16, 46 |
| 15,000/s with a zone down, on those | 4.3, 11 | 9.5, 21 | 14, 44 | 13, 40 |

**20,000 a second did not hold for a minute** on these hosts in either of two runs, with a p99 of 37 and of 768. Release 0.2.0 was not run beside them.
In a calmer spell at 587da03, one minute at 3,000 a second had a p50 of 3.2, a p99 of 6.7 and a longest wait of 16.
At 15,000 a second, with one zone killed and started again 7 s later, the longest wait was 221.

## Load, in zones

```sh
quorumwatch trace generate --rate RATE --seconds 60 --seed SEED -o t.jsonl
quorumwatch replay t.jsonl --out DIR --cluster cluster/node --window-mib 20000
```

CPU is the five replica processes' user and system time for each update saved.

| offered | p50 | p99 | longest | CPU, µs |
| --- | --- | --- | --- | --- |
| 3,000/s | 3.7, 3.8, 3.7 | 6.4, 6.8, 6.8 | 16, 20, 18 | 1,576, 1,535, 1,631 |
| 20,000/s | 6.5, 5.4, 6.2 | 14.9, 12.0, 13.9 | 76, 49, 42 | 956, 937, 961 |
| 25,000/s, which does not hold | 11 | 29 | 104 | 898 |
| 30,000/s, which does not hold | 14 | 74 | 579 | 841 |

Count on 20,000 a second. At 30,000 the cluster keeps up, with each replica on 4.3 to 5.5 of its 8 cores, but has next to nothing left to drain a backlog with.
Offered 45,000 at one site, it saved 30,300 a second, and the longest wait was 72 s.
A replica takes under 200 MiB at 3,000 a second, and under 250 at 30,000.

## With a zone down

At one site, with two replicas killed once the channels are open. For two cores, each replica is pinned with `taskset`, and its machine's tunnel is not.

| offered | p50 | p99 | longest |
| --- | --- | --- | --- |
| 3,000/s, on two cores | 4.3, 6.3, 3.8 | 14, 20, 16 | 57, 72, 49 |
| 10,000/s | 5.1, 4.6 | 14, 14 | 109, 145 |
| 15,000/s, which does not hold | 8.5 | 57 | 410 |
| 30,000/s, of which 22,600 are saved | 1,399 | 55,081 | 57,123 |

Count on 10,000 a second. These tails are [longer than the first release's](baseline.md#with-a-zone-down).

## Against PostgreSQL and etcd

[Comparison](../docs/comparison.md) describes the peers and how they are tuned. On one machine at 9b197bac, in runs of 8 s. The host was busier during the first.

```sh
quorumwatch-compare run --programs PEERS --out DIR --systems postgres,quorumwatch --rates 3000,10000 --seconds 8 --fault-rate 0 --seed SEED
```

| | quorumwatch | PostgreSQL 18.6 |
| --- | --- | --- |
| p50 at 3,000/s | 2.23, 1.79, 1.82 | 3.34, 2.67, 2.70 |
| p99 at 3,000/s | 4.12, 3.18, 3.34 | 5.29, 4.14, 4.21 |
| p50 at 10,000/s | 3.32, 2.67, 2.79 | 5.86, 3.55, 3.63 |
| p99 at 10,000/s | 8.77, 6.67, 7.23 | 15.1, 7.73, 7.82 |

On six machines at one site, the three took turns within one half hour, with 0.3.0 at af1fd10. The hosts were busy, and the round trips were 1.3 to 3.6. PostgreSQL has fewer runs, so this shows an order and no exact ratio.

| p50; p99 in runs of 60 s | quorumwatch | PostgreSQL | etcd |
| --- | --- | --- | --- |
| 3,000/s | 3.4; 9.0, then 5.5; 15, then 3.2; 9.7 | 8.0; 18, then 6.6; 13 | 8.4; 20, then 10; 28, then 11; 34 |
| 10,000/s | 3.2; 9.6, then 5.2; 15 | 150; 15,342 | did not finish |

The peers' other figures are from **runs of 6 s**, which flatter a rate, and from zones with shorter round trips. There the first release had a p50 of 2.5 and a p99 of 3.6 at 3,000 a second,
against 3.9 and 7.0 in the zones above. So do not set these waits beside that table's.

| | PostgreSQL 18.6 | etcd 3.4.16 |
| --- | --- | --- |
| **Zones** | | |
| p50 at 3,000/s | 4.19, 4.22, 4.21 | 6.40, 6.38, 6.34 |
| p99 at 3,000/s | 5.62, 8.25, 5.93 | 11.1, 11.0, 10.8 |
| p99 at 10,000/s | 10.0, 9.7, 9.9 | 25, 20, 19 |
| highest rate with p99 under 25 ms, thousands a second | 10, 12.5, 10 | 7.5, 10, 10 |
| **One machine** | | |
| p50 at 3,000/s | 1.77, 1.86, 1.65 | 2.43, 2.80, 2.72 |
| p99 at 3,000/s | 2.54, 2.77, 2.42 | 4.92, 5.82, 5.73 |
| longest wait with one server paused | no failover | 177, 179, 159 |
| the same, killed | no failover | 145, 143, 177 |
| highest rate with p99 under 25 ms, thousands a second | 15, 15, 20 | 10, 10, 10 |

In those runs the first release's longest wait was 3.5 to 4.0 with a replica paused, and 2.7 to 6.5 with one killed.
On separate machines quorumwatch takes more load because it spreads the signatures over five, and the peers' one signer cannot. On one machine both designs run out of the same cores.

## Large commitments

On one machine, with `quorumwatch replay`. Builds or tests shared the machine during the first run and the last two. A large update is spread over idle cores, so its wait varies widely.

| trace | result |
| --- | --- |
| one channel, 40 updates with 400 HTLCs, 100 ms apart | p50 5.9, 3.9, 4.1, 4.4, 5.1 |
| the same with 966 HTLCs | p50 10.0, 6.7, 15.8, 8.7, 8.9 |
| ten channels with 100 HTLCs, each with 400 updates due at once | all saved in 4.1, 1.9, 3.9, 3.5, 2.6 s |

## Faults, at 3,000 updates a second

**Measured on the first release**, except the two `five-nodes` rows, which are from 0.3.0. `scripts/play-scenarios DIR NAME`, two runs each on a small machine.
The same work can take it twice as long on a busy host, and the
slower runs are from those.
[The audit](../testing/audit/README.md#on-separate-machines) has random faults in zones.

| scenario | result |
| --- | --- |
| `replica-faults` | longest wait 19, 10; caught up in 1.2, 0.8 s |
| `zone-faults`, one run | longest wait 65; caught up in 1.2 s. On the 32-core machine 16, and with `--seconds 40` 14, 34, 12 |
| `sleeper`, 30 s | longest wait 23, 17; caught up in 2.4, 2.0 s. On the 32-core machine: 1.1, 1.0, 1.1 s |
| `lost-disks` | longest wait 23, 19; both rejoined in 1.5, 1.3 s |
| `close-races`, with client restarts | longest wait 302, 1,972, amid 2,500 more updates and 800 closes a second; 5,000 channels each frozen within 378, 669. On the 32-core machine with `--seconds 30`: 162, 82, 25 |
| `lost-receipts`, 40 client restarts in 2 s at 6,000/s | no channel closed; longest wait 4.1, 5.4 s |
| `third-crash` | caught up in 3.0, 3.2 s. Once on the 32-core machine, updates resumed 1.0 s after the restart |
| `blackout` | caught up in 5.6, 2.7 s. Once on the 32-core machine, updates resumed 1.2 s after the fifth start. |
| `mass-close`, 10,000 channels | frozen in 0.7, 1.1 s, confirmed in 6 blocks; other channels' p99 18, 40, and longest wait 101, 182 |
| `mass-close-zone-down` | frozen in 0.7, 0.7 s, confirmed in 6 blocks; other channels' p99 15, 22. Fees were 1.48 times the least that would have done |
| `mass-close-five-nodes`, with everything on one 8-core machine | 2 s of relay delay and estimates 3 blocks old: confirmed in 6 blocks in each of four runs, for 1.45 to 1.49 times the least. Blocks come every 5 s, so it needs the cores, and is late on a machine that is overloaded |
| `mass-cheat-five-nodes`, the same way, once at af24317 | 1,001 cheats punished in 2 blocks |
| `overload`, 100,000/s offered for 15 s, once on the 32-core machine | 200 MiB a replica; 500 closes frozen in 177, and 20 cheats punished in 1 block |

## A million channels

A channel takes about 1,730 bytes of a replica's memory, and a pruned one about 350. Caches add up to 60 MiB as channels come and go. After a crash a replica voted again in 1.7, 2.1 and 1.9 s. That was at a2cb111, on a small machine at
2,000 updates a second, and most channels had no HTLC, so full ones will take longer.

**The table is from the first release** (4bd93d2), whose start was slower. `traces/soak.scenario` in zones, once:
50.4 million updates in 66 minutes, at 13,000 a second between two minutes at 3,000. On the
way 11,100 channels closed, and 10,344 of them were pruned.

| | |
| --- | --- |
| p99 in each tenth of the run | 15.6, 16.9, 17.5, 17.0, 16.3, 15.8, 15.6, 16.3, 15.0, 12.7 |
| longest wait | 94 |
| p50, and p99 of each 5 s, in the last minute at 3,000/s | 2.5; 3.3 to 5.1 |
| a replica's memory after 11, 31 and 50 million updates | 1,740, 1,768 and 1,779 MiB, and 1,799 at most |
| history | 46 bytes for each of 49 million HTLCs |
| a replica's whole store | 3.4 to 4.2 GiB |
| after a crash: voting again; ready | 4.3, 3.4, 3.3 s; 7.8, 7.0, 6.5 s |
| after a reboot, with nothing in the page cache | 7.5 s; 10.4 s |
| rebuilding an empty replica | 40 s, in at most 2,038 MiB |
| opening the channels | 58 s; 40,000 take 2.5 s |

The player signs and verifies beside the writer in so long a run. Once it had signed everything, the p99 of each 5 s at 13,000 a
second fell to between 4 and 6. The restarts were timed with no load.

## Old stores

One run each at af24317, with five replicas on one 8-core machine at 3,000 updates a second, on stores that 0.2.0 had written. Each control is a young store on the same machine. [The journal](age.md) has the costs against age.

| store | p50 | p99 | longest | the control's p50, p99 and longest |
| --- | --- | --- | --- | --- |
| As many files as 1.4 TB of history has, but small ones and in memory, for 130 s | 1.8 | 22 | 95 | 1.5, 22, 77 |
| The 110 s after 12 channels of 15 million updates are pruned, on a busy host. History fell from 8,752 to 199 MB | 57 | 500 | 1,724 | 46, 187, 518 |

## The gateway

The first two tables are for af1fd10, on six 8-core EPYC virtual machines in three zones, with the gateway and its caller together on the sixth. Each run has a new cluster and 40,000 channels.
Updates have two HTLCs, each is followed by its revocation, and every answer is checked. A round trip here is the median of 60 TCP handshakes with a replica just before the run.

`cargo bench -p quorumwatch --bench gateway_capacity -- --dir cluster/node --seconds 16` offers 30,000 updates a second in batches on two connections, spread evenly over the channels.
No build kept up, so the waits are those of a growing backlog. Round trips were 1.4 to 4.5 ms.

| gateway | replicas | saved a second | p99, s | the gateway's cores |
| --- | --- | --- | --- | --- |
| af1fd10 | af1fd10 | 22,714, 23,538 | 5.1, 4.3 | 2.6, 2.7 |
| the same with a shared pool, in place of one thread for each connection | af1fd10 | 22,409 | 5.4 | 2.7 |
| 0.2.0 | af1fd10 | 23,152, 22,945 | 4.7, 4.8 | 2.6, 2.6 |
| 0.2.0, while its machine lost 17% of its time to the host | 0.2.0 | 19,139 | 9.0 | 2.3 |

The three gateways are level. None had a thread busy for much over half the time, so these runs do not show the gateway's own ceiling. The replicas' machines were 61 to 76% busy in the first three rows.
At one site, a build after 86d6dd5 saved 29,985 a second in one run of 60 s, with a p50 of 14 ms and a p99 of 33.

`python clients/python/tests/benchmark.py --dir cluster/node --rate RATE` drives the [asyncio writer](../docs/gateway.md#asyncio) in one process for 60 s. Updates come at random, and 1% of the channels get half of them.
It keeps up with both rates on 1.1 to 1.2 cores, but the p99 at 3,000 a second misses the aim of 15 ms.

| offered | saved a second | p50 | p99 | longest | round trips |
| --- | --- | --- | --- | --- | --- |
| 3,000/s | 2,996, 2,996, 2,996 | 10.1, 13.0, 9.2 | 26.9, 34.5, 22.7 | 113, 113, 82 | 2.4 to 3.3, 1.7 to 3.2, 1.6 to 2.1 |
| 6,000/s | 5,979, 5,979, 5,986 | 10.4, 20.8, 12.5 | 64.2, 111.8, 89.6 | 330, 397, 561 | 1.3 to 1.7, 1.2 to 3.7, 1.5 to 2.9 |

`cargo bench -p quorumwatch --bench gateway` measures what the gateway adds to the Rust writer's wait, with everything on one machine.

| load | added |
| --- | --- |
| Single calls at 3,000/s, served on one thread. Three short runs of [a trial build](gateway.md#a-thread-for-each-connection), on 32 cores | p50 0.55 and p99 2.0, on top of the Rust writer's 1.66 and 3.12 |
| Updates with 966 HTLCs, **on the first release** | p50 2 |

## A fleet of LDK routers

[`ldk_fleet --cluster-each`](../testing/ldk-rig/README.md#on-separate-machines), with 40 routers of 1,000 channels at 750 payments a second. The build had the LDK code of 0b83728, and that page defines each figure.

The 13 virtual machines had 8 EPYC cores each: five for the 200 replicas, five with 8 routers each, and three for the 800 peers. No delay was added between zones, but the hosts were noisy, with round trips of 2 to 4 ms.
Under this load, those of the replicas' machines rose to 6 to 9 ms, and to 14 on one that was losing time to its host.

Each of three runs had 60 s with all up, and then 40 s in which one zone's replicas were stopped with `SIGSTOP` and five routers were killed. The waits are those of the 35 other routers.

| | all up | with the faults |
| --- | --- | --- |
| payments a second | 751, 746, 751 | 741, 738, 746 |
| a step, p50 | 10, 13, 16 | 14, 18, 23 |
| a step, p99 | 27, 32, 38 | 87, 78, 110 |
| a commit, p99 | 24, 27, 31 | 56, 55, 75 |
| the longest step or commit | 90, 111, 110 | 244, 217, 390 |
| a hop, p50 | 152, 155, 173 | 171, 177, 212 |
| a hop, p99 | 319, 347, 361 | 464, 423, 537 |
| the slowest takeover, s | | 3.8, 3.2, 6.6 |
| KB in a replica's log, for a payment | 20, 20, 20 | 23, 23, 23 |
| MB/s written to a replicas' machine's disk | 59, 57, 55 | 58, 56, 54 |

- No channel closed until it was told to, and all coins on chain were right. In each run 201 to 361 payments came back unpaid, all from routers that had been killed.
- The replicas' machines were 80 to 90% busy, which is what sets the steps' wait. With 80 routers of 500 channels they were full, and a hop's p50 was 265 ms.
- A router took two thirds of a core, and LDK took 10 ms for each encoding of its manager.

Two longer runs had no faults. The table gives the first and the last period of each, and nothing longer has been measured.

| | the fleet, for 270 s | one router and its cluster at 19 payments a second, for 21 minutes on a busy 32-core machine |
| --- | --- | --- |
| a hop, p50 | 161, 147 | 52, 62 |
| a step, p99 | 30, 24 | not compared |
| KB in a replica's log, for a payment | 20, 24 | 24, 27 |
| MB/s written to a replicas' machine's disk | 57, 78 | not compared |
| a router's memory, MB | 121, 157 | 137, 186 |
| a replica's memory, MB | 73, 106 | 96, 162 |

Memory was still growing at the end of both. Part of that is the store: LDK's monitors grow with every payment, and the lone router's values went from 8 to 23 MB.

## An LDK router

`cargo run --release --example ldk_failover`, and with `--speed-only --channels N`. The router, its peers and the five replicas share one machine. Each figure is from one run of 4 or 5 s,
or of as many payments as are in flight if that takes longer. In brackets is the same node with LDK's own signer and file store.

| channels | machine | a lone payment, ms | payments a second, 16 in flight | 256 in flight | most channel updates a second | takeover, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 8 idle cores, 0.4 ms a flush | 25 (28) | 132 (124) | 417 (314) | 729 | 0.3 |
| 1,000 | the same | 162 (118) | 42 (53) | 169 (39) | 573 | 1.3 at the median of 100, and 1.85 at most |
| 10,000 | 32 busy cores, files in memory | 1,437 (599) | 9 (25) | 51 (154) | 222 | 14 |

- A takeover lasts from the `kill -9` until a payment that set out afterwards has arrived. It includes starting the process. On 32 cores at a load over 100, the median at 1,000 channels was 2.0 s and the longest 6.4 s.
- Of 7,589 payments during the 100 kills, 8 came back to their payers unpaid.
- The limit from 1,000 channels on is LDK's. Each commit needs the whole manager encoded, at 6 to 14 ms for each 1,000 channels, and no channel moves meanwhile. With its own store LDK does not wait for
  the manager, and closes channels after a crash instead. With 40,000 channels, a node of 0.2.0 made 26 payments a second.
- While the router writes 32 MiB values without a pause, a lone payment over 8 channels takes 46 ms. All five replicas are then writing them to one disk.
