# The fleet's waits

This follows [the fleet's first entry](fleet.md). Today's figures are in [docs/performance.md](../docs/performance.md#a-fleet-of-ldk-routers).

## The problem

Forty routers carried their load and missed every target for a wait. Each replicas' machine was 80 to 90% busy with 4,500 steps a second, which one cluster serves on a fraction of that.

We counted wake-ups and CPU for each thread, and requests by kind. A wake-up cost 90 to 140 µs whatever it then did, since 40 processes leave each other no cache. So we steered by their number.

## What woke a replica

| cause | a second, for each replica | change |
| --- | --- | --- |
| The tick, its peers' pings and listings | about 380 wake-ups when idle, and now 125 | It [rests](../docs/protocol.md#resting). |
| The watcher's tick and heartbeats | 83, and now 36 | The same. |
| Fetches of channels that it already had | 4 to 10, and now under 1 | A listing is 25 ms old, and named a preimage that both replicas had dropped since. Each fetch also ended the rest, so at first resting gained little under load. |
| Packets from the writer | 100 to 160, and now 77 to 101, with more commits | A commit's put, steps, facts and receipts each had a packet. They now share one. |
| Revocations going to a worker, and then to a second flush | 104 wake-ups of workers, and now 39 | A few are checked in place if their packet needs a flush anyway. |

| on one machine, with routers of 1,000 channels | ms of CPU a second, for a replica | wake-ups |
| --- | --- | --- |
| half a payment a second, before; resting | 54; 28 | 567; 255 |
| 19 payments a second, before; resting, with a commit and its steps in one packet | 118; 108 | 1,364; 1,181 |
| and facts in that packet too, in a later run with a third more commits | 85 | 873 |

In the fleet the 200 replicas fell from 20.5 cores to between 15.8 and 17.1. That is still 3.5 ms for a step. Of one replica's 99 ms a second, in a sample of two seconds, its connections took 36, the workers 21 and the flusher 19. The chain's polls, the watcher,
the scrub and a checkpoint took 5 each. Most of that is one packet and one flush on five machines for every two steps, which only a shared cluster can spread further.

We aimed at one ping a second from an idle writer, and stopped at four. Replicas of the last release take a node for unsteady after half a second, and the upgrade must roll. A replica rests for only 160 ms, since it promises to be within 200 ms of its peers.
A first version held every writer's receipts for 20 ms, and broke what a look may assume about them. Now only a writer that has just put a value holds them.

## One forward's timeline

These are means over 20,000 marks in a router with a core of its own, on round trips of 2 to 4 ms, before the last two changes below.

| one cycle | ms |
| --- | --- |
| LDK encodes the manager, and every channel stands still | 7.9 |
| The guard compares it with the last one, packs the entry and sends it | 1.9 |
| A majority flushes it. Meanwhile LDK handles the messages that have waited | 5.3 |
| LDK takes up the commit, sends its messages and forwards | 2.1 |
| nothing to commit | about 1 |

| the hop | cycles |
| --- | --- |
| The payer's HTLC and signature wait for the cycle under way | 0.6 |
| The first commit saves our commitment, and we revoke and sign | 1 |
| The payer's revocation comes during the next encoding, and waits for that commit | up to 1 |
| The second commit saves the revocation, and only then does LDK forward | 1 |
| The third saves the outgoing commitment, and the HTLC leaves | 1 |

No step has a round trip of its own, and each commit has one encoding. Three cycles of 15 ms are over the aim of 40 before any waiting, and half of each is LDK's encoding.

| variants side by side, on two machines | hop p50, ms | |
| --- | --- | --- |
| none | 84, 88 | |
| The next commit waits for the last one's steps | 84, 87 | no gain by itself |
| and for a revocation that lets a payment go on, for one encoding's time at most | 75, 80 | kept. It gives up on peers that are mostly late |
| A bare revocation is reported as saved at once (cf1c498) | 65, 67 | dropped |

The last saves the second commit. Every secret and signature would still wait for a commit that holds the revocation. But LDK would raise `PaymentClaimable` and `PaymentFailed` on a state that a crash can take back, and the guard does not see
the node's events. It would have missed the aim too.

The timeline also showed commits that nothing waited for. The 100 ms timer of a change that an earlier commit had taken fired for whichever change had come since. We mended that, and the example's loop now visits the monitors less often. Together
they took a router from 0.92 to 0.82 of a core, and were not timed apart.

### What LDK would have to offer

[The first entry](fleet.md#what-ldk-would-have-to-offer) has three ways to shorten the encoding. With one of them a cycle would be about 8 ms, and the hop under 40. A fourth offer would remove a commit:
a persister that can say that its writes are ordered and atomic. LDK could then forward on a revocation that is still being saved, and hold only its events back.

## On the same machines

The earlier figures had eight routers on each machine, and these have four. So 0.3.0 ran once between two runs of the new code. All three leave out one starved machine's routers.

| forty clusters, all up | new | 0.3.0 | new |
| --- | --- | --- | --- |
| a step's p50 and p99, ms | 5.0, 12.7 | 8.6, 28 | 6.9, 21 |
| a hop's p50 and p99, ms | 69, 147 | 97, 268 | 77, 218 |
| the replicas' cores | 15.8 | 20.5 | 17.1 |

Much of the hop's fall from 155 ms therefore came from giving each router a real core, on other hosts.

## One cluster for all

With every router a [node of one cluster](nodes.md), packets and flushes are shared, and the replicas take 7.4 to 7.7 cores against 16. It was also our second design for the wait in a fault, where three machines carry the load
and any stall of one shows. The longest wait was 28, 33 and 87 ms, against 61 to 156 on forty clusters. While one of the three lost a quarter of its time to its host, it was 96 and 867. Having standbys read their stores in pages of 1 MiB and not 8 gave 92 there, so we kept 8.

The first runs found three faults that no small fleet shows.

| fault | cause | after the fix |
| --- | --- | --- |
| A takeover took up to 12 s. | The example's standby showed each of its monitors all 40,000 fundings. | 1.3 to 2.2 s |
| 40,000 cooperative closes stalled for 40 s, and others' steps for 2 s. Two runs were stopped before their coins were counted. | Each waiting close asked 20 times a second whether there was a majority. They now take turns. | All were on chain within 17 s. |
| A standby declined forwards for 9 s. | It waits 4 s for a new measure of the fee wallet, and the idle watcher's slower tick had doubled the time for that. | About 100 payments came back unpaid, against 600 to 940. |

## Wrong guesses

- We took idle chatter for most of the replicas' CPU. It was two fifths, and under load a needless fetch kept nearly all of it going.
- We took a slower tick for free while the watcher had no claims. The fee wallet's measure was paced by that tick, and no simulated cluster has enough channels to show it.
- An earlier trial of waiting for the steps' answers failed, and we blamed the slow cluster. It gains nothing on a quick one either. What counts is the peer's answer.
