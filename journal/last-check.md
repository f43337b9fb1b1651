# The last check of 0.5.0

A model that wrote none of the product's code listed [the promises](../docs/promises.md), recorded what clients sent and got back under faults and load, and checked each record.
`scripts/check-promises` plays all the runs. At `51b69e0d`, with seed 1, **15 of its 17 runs passed, and the two harshest failed.**
No run sent a revoked state, read back less than was saved, or left a coin unaccounted for. The two that failed had late penalties, late closes and stalls.

## The promises, and what checked them

| promise | runs |
| --- | --- |
| Saved means a majority, no revoked broadcast, strict order | Every replay, by both checkers. The power cuts of `acts` and `acts_of_100_nodes` drop unflushed writes. |
| A minority refuses | The same two, by the audit, which alone is told their faults |
| Cheats are punished | The same two, `sleeper`, `overload_of_100_nodes` and the pools |
| One writer, errors are true | `rivals` |
| Values are kept, a node needs no disk | `ldk_power_cuts` and `ldk_failover`, only through each standby's payments and coins |
| Core Lightning keeps its forwards | `cln_power_cuts`, `cln_losses` |
| A read stays true, answers are whole, a lost cluster is recovered | No run judges these in full. They rest on CI's tests. |

## The runs, at `51b69e0d`

Four lanes ran side by side for 21 minutes on 32 cores, with no other work. They alone made a load of 80 to 100, so the waits are no measure of speed.

| run | faults | work | result |
| --- | --- | --- | --- |
| `acts` | 31 power cuts or reboots, 27 kills, 3 pauses, 43 cut links, 14 empty, 3 old, 8 full and 5 hung disks, 98 restarts of the client | 1,261,543 updates, 14,160 closes, 1,668 cheats | **failed** |
| `acts_of_100_nodes` | 23 power cuts or reboots, 13 kills, 5 pauses, 43 cut links, 9 empty, 2 old, 3 full and 2 hung disks, a damaged one, 65 restarts of clients | 693,629 updates, 14,078 closes, 1,815 cheats | **failed** |
| `sleeper` | A paused replica | 179,852 updates | Kept. It caught up in 2.2 s. |
| `mass_close` | A fee spike | 179,454 updates, 10,000 closes | Kept. All froze within 2.1 s, and confirmed within 6 blocks. |
| `overload_of_100_nodes` | A surge to 20,000 updates a second | 434,064 updates | Kept, with one stall of 1.8 s |
| `node_floods` | One node of 100 floods | 360,463 updates | Kept. The others waited 142 ms at most. |
| `pool` | Hosts are added, drained, paused, killed and destroyed | 359,832 updates | Kept, with 39 stalls of up to 4.8 s |
| `pool_splits` | Partitions, a kill and an empty disk | 149,675 updates | Kept |
| `pool_power_cuts` | Seven acts, with two blackouts and cuts during moves | 142,489 updates, 213 cheats | Kept. It judges no times. |
| `rivals` | 18 writers, while replicas fail | 17,644 updates | Kept |
| `ldk_power_cuts` | 25 power cuts, 11 routers killed | 12,191 payments arrived, 184 failed | Kept |
| `ldk_blackouts`, `ldk_minorities` | 12 and 13 power cuts | 6,420 payments each, none failed | Kept |
| `ldk_failover`, `ldk_routing` | 20 kills, and the routing scenes | | Kept |
| `cln_power_cuts` | 7 cuts of replicas and 12 of the node, 5 hang-ups, 3 subdaemons killed | 2,031 payments | Kept |
| `cln_losses` | 18 scenes, on Core Lightning 26.12.1 | | Kept |

## The two failures

Each had 11 cores, which the fourth lane also used. Neither drained the backlog of its first outages until the load ended, so updates queued for up to 250 s.
Every cheat was punished in the end, every ordered close confirmed, and the coins added up. Where two counts are given, the audit's comes first. The replay's own checker is not told of these faults.

| finding | `acts` | `acts_of_100_nodes` | what the record shows |
| --- | --- | --- | --- |
| Late penalties | 2, 6 | 49, 51 | They took up to 5 and 18 blocks. [The cause is only partly known](bugs/deep-backlog-makes-claims-late.md). |
| Late closes | 0, 2,044 | 10,688, 11,606 | With 100 nodes an order took up to 181 s to freeze its channel, and 45 blocks to confirm. |
| Stalls of over 5 s with no excuse | 0, 6 | 5, 4 | With 100 nodes they look like [the starved node](bugs/overload-starves-one-node.md). |
| Closes with no reason | 0, 0 | 3, 8 | Each channel [had had an overdue HTLC](bugs/close-after-overdue-htlc-is-gone.md). |
| False alarms about fee coins | 3 | 0 | Three replicas said that 40 claims waited for coins, with 4,112 to spare. It may be [this bug](bugs/close-finds-no-coins-after-restarts.md). |
| Over a penalty's budget | 2 | 2 | In `acts`, two children of a cheat's commitment paid 153,000 sat each, for 100 million. That [was not explained](bugs/child-of-a-cheat-pays-over-the-audits-budget.md). The other two took HTLCs by preimage, which has another budget, and paid 96 and 99% of them. |
| Freezes and broadcasts by a minority | 11 and 16 | 0 | The audit's mistake: see below. |
| Channels never read back | 434 | 0 | The player records no read of a pruned channel, and the audit asks for one. All 434 had closed on chain. |

**The minority was a majority.** Three replicas ran on empty folders, and then got their real disks back with no reboot. The audit takes such a disk as doubted until it has rejoined.
But its witness in memory still vouches for it, so the first was trusted at once, at 96.1 s, beside the two that had stayed. The findings begin at 96.3 s.
Judged again with the three counted as down until their disks returned, every freeze and every commitment passes.
The audit is unchanged, so it will make both mistakes again.

**One control.** `acts_of_100_nodes` was played once more, with the same build and seed, alone on all 32 cores. It passed the audit: 749,678 updates, all 1,593 cheats punished within 3 blocks, and no needless close.
The replay's checker, which is not told of the faults, still counted 46 late closes and 5 stalls. So most of the lateness comes with the lack of CPU. The failure stands, and `acts` had no such control.

## The checkers fail on a doctored record

A storm's record passed both checkers. Each then failed it, and named the right promise, after each of six changes: a wrong secret, a missing state, a read below a saved state,
cheats put down to a replica, three replicas killed while updates were saved, and our transactions taken out of the blocks.

## Changed tests, read a second time

| change | verdict |
| --- | --- |
| `39317b2a`: a close is asked again after "unknown" | As strict. A signature or another refusal still fails it. |
| `6b92d674`: a simulated mempool is trimmed once after a reorg | As strict. The mempool's limit and the deadlines are the same. |
| `e90aedba`: the LDK power cuts kill every router before the first blackout | **Weaker.** It halved the cuts of a majority, and excused every failed payment after one. |

`d6b757be` restored that schedule, and had a second reader too. Cuts of 5 s showed two reasons for a failed payment. The payer's own channel can be full, and only that is now excused at a router that was never killed.
The other was [a bug](bugs/blackout-pauses-forwards.md). Both runs with such cuts failed before its fix, and the one at `51b69e0d` passed.

## Earlier passes

Twelve reproductions of earlier bugs, about operators, answers, old disks and claims, ran at `39317b2a`, and eleven passed. The twelfth closes 10,000 channels with all five replicas on one core.
It confirmed only 6,594 in time while a build shared that core, and all of them on the idle machine at `51b69e0d`.

[The mutants](mutants.md) ran on the final code. These came before the last fixes, and were not repeated: the fuzzers, the upgrade from 0.4.0 with claims pending, and a Python client and an outside LDK node that follow 0.4.0's manual. The last three passed.

The first pass of the script was at `95e10ead`, while other work held the load at 150 to 770. Its records are lost, so these results are as reported then. Safety held in every run.

| run | result |
| --- | --- |
| `pool`, `pool_splits`, `node_floods`, `cln_power_cuts`, `cln_losses`, `ldk_failover`, `ldk_routing` | Every promise was kept. |
| `overload_of_100_nodes` | Failed: [one node saved nothing for 98 s](bugs/overload-starves-one-node.md). |
| `acts_of_100_nodes` | Failed at a load of 150: 63 late penalties, and 12,772 late closes and stalls. |
| `rivals` | Failed: it could not connect at a load of 700. |
| `ldk_power_cuts` | Failed: a payment came back unpaid after the blackout. `e90aedba` then changed the scene. |

## What still falls short

- The three blocks for a penalty, and a close's deadline, do not hold when faults follow each other on a cluster with no CPU to spare.
- The script does not pass, and `acts` cannot be relied on to pass until the audit's two mistakes are mended.
- Everything ran on one machine, with one seed, on the simulated chain. Nothing ran against Bitcoin Core.
