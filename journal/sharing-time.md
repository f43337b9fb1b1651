# Sharing the replicas' time among many nodes

## The problem

A replica read its sockets and ran its jobs in the order of arrival, so one node's flood stood in front of every other's updates. A writer took five threads, 15 connections and 20 pings a second,
so a thousand could run neither in one process nor against one replica. And each writer judged the load by its own rate, so forty together shared no packet and used no voucher.
An earlier attempt reached 1.7 times one node's p99 with 1,000 nodes, and twice one node's CPU with 40. The aims are 1.25 and 1.15.

*Quiet* below is a 32-core virtual machine that ran only the five replicas and the player. *Busy* is one at a load of 60 to 700, where only counts and CPU mean much. Each row is one run of 4 to 14 s, with every answer checked.
The commit "Try ways to make many nodes cheaper, each behind a switch" has each design behind a variable of the environment.

## The least that it must cost

Two nodes cannot share a packet. So a quiet node's update and its revocation cost each replica two packets in, two out and one multiplication, and a busy lone writer's cost under one each way.
A profile of the reading thread with 1,000 idle nodes was half kernel, and flat otherwise: no function of ours had 2%. A ping cost 65 µs. Only fewer packets and wake-ups could help.

## Quiet nodes

| busy, 200 nodes with 3 updates a second each | packets into a replica, for an update | workers' wake-ups | the workers' CPU, µs | the readers' |
| --- | --- | --- | --- | --- |
| all five are pinged four times a second | 4.55 | 8.0 | 1,011 | 1,417 |
| and a receipt waits 5 ms for its fact | 3.78 | 8.4 | 1,001 | 1,422 |
| or the reader checks a lone revocation itself | 4.40 | 2.7 | 720 | 1,497 |
| or one replica is pinged every 200 ms, in turn | 3.48 | 8.2 | 1,029 | 1,230 |
| **all three** | 2.96 | 2.6 | 691 | 1,283 |

The least is 2.33, and the rest were pings during slow calls. Pinging all five once a second would save as much, but delay events five times as long. Any one replica has the news, so taking turns costs nearly nothing.
The reader's own check also took a lone node at 600 a second from 3,290 µs to 2,929.

| quiet, 3,000 a second | p50, ms | p99 | packets in | the replicas' CPU, µs | the writers' |
| --- | --- | --- | --- | --- | --- |
| one node | 1.30 | 2.74 | 0.98 | 1,580 | 213 |
| 1,000 nodes, without the three | 1.51 | 13.72 | 4.14 | 2,823 | 1,135 |
| **1,000 nodes** | 1.58 | 3.84 | 2.44 | 2,387 | 951 |
| the same, with the writers on 6 threads and not 96 | 1.72 | 5.29 | | 2,365 | 601 |

**That is 1.40 times, and misses the aim.** Two later pairs gave 3.09 against 4.04, and with short time slices 3.15 against 2.88. So the runs differ by more than the aim allows, and it is not shown to be met.
The slices were 100 µs for the reading and flushing threads, set from outside. They gained nothing sure and need `unsafe`, so they were left out.

Each reading thread is 48% busy where one node keeps it 21% busy, and the packets are within 5% of the least. The player ran 11 ms late in the second row.
What is left is the revocation's own packet. Holding it for the next ping would save that, but an LDK node lets nothing out until it is saved.

An idle node cost each replica 0.29 ms of CPU a second with four pings, and 0.13 with one, and 0.06 MiB (busy, 1,000 nodes against one). Buffers now shrink after a burst, since each could keep a megabyte.

A quiet writer has no later answers by which to see a replica fall behind. The first remedy was a rule for duties alone, and a test showed that fetching a point still waited. Now any call that lasts three times the usual brings a ping to all five.

## Many busy nodes

A replica counts how often an update follows another node's. That is nearly its count of packets, and is zero for a lone node, whose path therefore stays as it was.
Past 4,500 a second, or when duties queue, a writer with frequent updates pauses for up to 3 ms, and its revocations and requests for vouchers ride with updates.

| quiet, 14,000 a second | p50, ms | p99 | packets in | the replicas' CPU, µs | to one node's |
| --- | --- | --- | --- | --- | --- |
| one node | 3.3 | 10 | 0.18 | 1,225 | |
| 40 nodes, each by its own load. They saved 12,342 a second | 91 | 2,063 | 1.41 | 1,448 | 1.18 |
| **40 nodes** | 7.7 | 47 | 0.90 | 1,309 | 1.07 |
| and the reader naps 200 µs before it sleeps, to batch across nodes | 6.6 | 31 | 0.91 | 1,274 | 1.04 |

I expected the cure to lie in the replica. But under this load a reader already takes 18 packets for each wake-up, and a flush serves five updates, so the nap gains no more than two runs differ. It would delay every update at a light load, and was not kept.

| busy, 8 nodes with 350 a second each | packets in | the replicas' CPU, µs |
| --- | --- | --- |
| each by its own load | 2.05 | 1,621 |
| held facts and vouchers, with no pause | 1.27 | 1,653 |
| the pause and held facts, with no vouchers | 0.96 | 1,639 |
| **both** | 0.99 | 1,480 |
| one node with all 2,800 | 0.65 | 1,328 |

## A bad node

Nodes take turns at the workers by deficit round robin, counted in signatures, and at the sockets by one read each. That bounds the harm, but leaves every core and flush full.
The second design has the flood's own writer keep no queue, as LEDBAT does on a network.

| quiet: 99 nodes at 3,000 a second, and one that | their p50, ms | p99 | longest | saved in all, a second |
| --- | --- | --- | --- | --- |
| does nothing | 1.60 | 4.32 | 8.8 | 3,000 |
| offers 25,000 a second, with turns alone | 8.72 | 45.65 | 146 | 19,214 |
| the same, with a window that tolerates 0.5 ms of queue | 2.19 | 8.04 | 22 | 7,994 |
| jams its channels with 100 HTLCs | 2.87 | 9.84 | 16 | 3,703 |
| restarts 40 times a second | 1.60 | 4.35 | 10 | |

The jam had five large updates in flight. On a busier host, where the others alone had a p99 of 5.28, five gave 20.55, five with short slices 11.80, and **two gave 6.59**. Two were kept, which halves what the jammed node saves.
A sweep of tolerances from 0.5 to 3 ms was spoiled by its host, so the one that was measured stays. A lone node at 14,000 a second has nearly four times its p99 at 3,000, so probably no tolerance gives both the full rate and twice the p99 on one machine.

The narrow window has a price, since a writer cannot tell a flood from honest demand. On the busy machine it held a node to 2,500 a second. So a node under 400 a second for each of a replica's workers is never narrowed.
Narrowing only a backlog that grows was weighed on paper: one burst would then narrow an honest node below its demand for good.

A node's connections were first let in at 40 a second. A trace with 100 restarts a second then stalled that node for 5.5 s past its end, since the player makes its restarts one after the other, and broke a promise.
The others had not noticed the restarts at all, so the limit is now 200, which costs about what 400 updates do. Handshakes have a thread of their own. Their gain was not measured alone.
Forty nodes that all restart six times a second broke the same promise on the busy machine, in three runs of three, and waited at most 147 ms on the quiet one. The player records a restart when it is due, so the judge does not see those that run late.

## A large node's takeover

A new writer forwards once a replica has measured the fee wallet after the takeover. That round counts only the channels that changed, so it does not depend on the node's size. With 10,000 channels it took 0.43 to 0.44 s, three times.
With 500,000 on the quiet machine, the first took 0.69 s. After the next two the forward was refused within 0.44 s, because the node had used up its part of the fee wallet.

The 99 others then had a p99 of 3.88 ms, but one update waited 132. With 100,000 channels the one slow node, at 30 ms, seemed to be one that shared the old writer's threads in the player, where its memory was freed.
That now has a thread of its own. The machine was too busy to show whether this was the whole cause.

## The flood, on the final window

On a quiet 32-core machine, 99 nodes at 3,000 updates a second had a p99 of 3.73 and 3.59 ms in two runs of 5 s. Beside a node that offered 25,000 they had 8.04 and 7.00, which is 2.16 and 1.95 times as much. The longest wait was 16 ms.

## A starved node

[The bug](bugs/overload-starves-one-node.md) shows when 100 nodes surge to 20,000 updates a second and the five replicas share two cores. Each figure is one run of 60 s, on a host whose other cores were in use. A *gap* is a time in which one node's callers had nothing saved.

| two cores | saved | longest gap, s | closed links that the replicas logged |
| --- | --- | --- | --- |
| as it is, with counters | 79,081, 77,722, 65,263 | 39 and 41, in the last two | 4,189 in the second |
| a stale job costs its node no turn | 75,223 | | |
| a waiting update outlasts a lapse of the majority | 75,605 | 26 | |
| a handshake may take 10 s, and a turn accepts 64 callers | 52,344 | 20 | |
| tasks that another thread wakes get every second turn | 27,341 beside a build, and 8,360 | | 179 and 360 |

A starved node heard nothing from three or four replicas for up to 35 s, while the others answered. A round of the reading thread took 219 ms at the median, and 561 at the 90th percentile. In one run 1,195 links ended in silence, and 3,946 handshakes ran out of time.
With longer handshakes every node got back in, and lost its link again after a median of 7.5 s. That gave the cause away: it is the 5 s until a connection looks at the certificate files on another thread, and 2 s of silence. Tokio serves the tasks that come back from other threads once in 31 turns.

`global_queue_interval(2)` mends that. On three cores the replicas then logged 11 closed links, where they had logged over 1,500 in a minute. **But it saved 88,974 there against 126,992, and as little as a tenth on two cores, so it was not kept.**
The dropped links seem to shed load. My guess is that with all 100 connected, a round outlasts the 500 ms after which a replica counts as away, so that every writer keeps losing its majority and failing its queue. Even without the change, writers admitted 285,746 updates in 48 s, gave up on a channel's queue 246,983 times and answered 56,398.
The next thing to try is that setting together with a shorter round, or a limit on silence that follows the round.

Three guesses were wrong.

- The window that never narrows. The two worst nodes had about 20 updates in flight at most, and often none.
- Stale jobs. A worker does charge a node's turn for each one that it drops, but they were 3,741 beside 531,131 that ran. With no charge, a run on three cores still had a gap of 24 s.
- A backlog's twelve waits for a congested flusher. Only 166 of 27,616 turns began them, and none was seen past 225 ms.

The commits "Count what starves a node under overload, with each remedy behind a switch" and "Give tasks that another thread wakes every second turn of a reading thread" have the code. The second has a test.
