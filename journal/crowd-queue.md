# Writers go by the replicas' queues

## The problem

Each limit on extra work was for one writer: 32 repeated duties at once, a ping to all five every 50 ms in a slow call, a request sent again after 250 ms, and a window of at least 16 updates. A thousand writers had a thousand times as much.
When they restarted together, the workers spent 2,333 µs on an update in place of 750, packets rose from 70,000 to 253,000 a second, and the longest wait was 7.6 to 48 s. In overload a quarter of the top rate was saved, and [some nodes saved nothing](bugs/overload-starves-one-node.md).

A [first mend](closes-before-updates.md) had a writer guess at congestion from its own duties' times. A node with three updates a second needs five seconds of them for that, and as long to unlearn it.

## The design

Every answer carries one number: how long a new duty would wait there. It is the reading thread's round, plus the waiting jobs times the workers' pace by the wall clock.
A count of jobs would miss the reading thread, where half of the queue stands on one core, and would need a guess at the cores' speed.

| what | rule |
| --- | --- |
| a late duty | is repeated only by a replica that has just said that it is idle |
| silence, and sending again | allow for the queue |
| pings | stay at the resting pace while the queue explains the wait |
| the window | is a constant over the queue, down to one update |

We had meant to repeat no duty that its holder's queue explains. But a repeat by an idle worker delays nobody, and saves the wait for one slow replica.
The window has no memory. A trial that shrank it by a quarter for each slow duty took as many duties to open again.

## Handshakes

A profile of 1,000 nodes dialling showed 1.4 ms for each handshake, most of it P-384, which the certificate library makes by default. On a shared core they all passed their limit of 2 s together, and began again. New keys are P-256.
The lobby had 256 places, so the nodes also pushed each other out. It now has 1,024.
That cut a handshake to 0.6 ms in an unoptimised build. With the player on two cores, and busy throughout, the longest wait fell from 7.7 to 5.0 s, in one run each.

## Copying what is about to be read

Peers list a change 25 ms after they store it. A replica whose round of the sockets took longer copied those updates, and then read them too.
It now waits a round before it fetches what is listed. In `overload` the copier took 96 to 110 µs for an update before, and 7 after, on another machine.

## Spreading the signatures

Small writers preferred the nearest replica until a guess at its cores said that it was full, so two replicas did nine tenths of the work. They now take any whose round trip and queue are near the least.
The guess, and the replicas' estimate of the work that fed it, are gone. The pace is by the wall clock, so a replica on a shared host counts only on the cores that it gets.

On the virtual clock, 60 nodes offer 480 updates at twice the rate that the workers can do. At best that takes 3.84 s.

| rule | s | duties | longest queue, jobs | a node's pings a second |
| --- | --- | --- | --- | --- |
| queues read as 1 ms at most | 6.54 | 1,218 | 137 | 86 |
| all but the window | 4.09 | 490 | 55 | 6.6 |
| all but the spreading | 4.42 | 504 | 25 | 7.3 |
| spread within a quarter of the shortest queue | 3.94 | 488 | 31 | 7.3 |
| **within half the median queue** | 3.98 | 489 | 22 | 6.6 |

With the narrower margin, the whole crowd went to the one replica that was empty.

## On real processes

Each row is a single run on a shared machine, whose cores' speed varied about twofold. Replicas had one core each. Only the large ratios count.

| scene | before | after |
| --- | --- | --- |
| `share` at 2,250/s for 8 s, without and with the spreading | p99 137 ms, longest 270 | 23, and 50 |
| `overload` | at 4,500/s beside a build: 890 saved, and a node with none | at 5,400/s: 3,557 saved with full cores, and a least share of 0.60 |
| `crowd-surge` | at 7,000/s: 190 to 540 saved amid the closes, and freezes up to 2.5 s | at 4,200/s: 2,038 and 0.54 s. At 7,000, before the copying was mended: 1,019 and 0.63 s |
| `reconnect`, in full, before the cheaper keys | 7.6 to 48 s | 25 s, on cores that 1,500 cold updates a second overload |

A window four times as wide saved 2,443 a second in `overload` against 1,760, on other cores of the same machine. But the least share fell from 0.50 to 0.31, and in `crowd-surge` a node stalled for 6 s. We kept the narrow one.

One busy writer took turns with the build before, three times, on 16 cores of a starved host. It saved at most 9,368, 10,566 and 14,557 a second, against 10,245, 12,288 and 9,070. Its p99 at 3,000 was 19.5, 14.5 and 5.7 ms, against 9.6, 12.6 and 32.4. That shows no difference, and would hide a small one.
On that host `share` filled the replicas' two cores at 4,946 a second, with a p99 of 2 s, and `hosts` was in overload throughout, with waits of up to 23 s. Both kept every promise. **So no target for waits is shown to be met.**

## A round that takes seconds

With 600 nodes, and all processes on two cores, we played a surge, a partition and a pause of three replicas. Every writer that had saved nothing for 4 s printed what it knew.

| seen | cause | rule now |
| --- | --- | --- |
| Connections stayed down for 20 to 30 s, while the handshakes' threads were mostly idle | A handshake crosses several busy threads, passed its 2 s, and began again | It has 10 s once both ends have spoken |
| Up to 30 refusals for one stalled node | A round of the fair queue took over 2 s, so a node's only job was stale, and began again at the back of another queue | A node's last four jobs have 10 s |
| Duties repeated, and updates that ended as unknown | Queues of 1 to 5 s were believed as 1 s | Up to 5 s is believed. A replica that stops is missed when its connection closes |
| Ten pongs a second for one update | A replica was pinged again while its last ping stood in its queue | The next ping waits for the queue, up to 800 ms |

The longest gap of a node was 28 and 61 s before, and 12 and 27 s with all four, which were not timed apart. The backlog was gone after 56 and 72 s, against 65 and 97. The runs differ nearly as much as the builds do.
On the virtual clock, with a round of 3 s, the last two cut the duties for an update from 1.49 to 1.07, and the pings only from 7.1 to 6.6 a second.
We had guessed the second and third causes, and not the first, which did the most harm.

## What is left

The reading thread takes a third of a full core, and the pings of 1,000 idle nodes about a tenth. A restart costs a replica over 1 ms for each node, before its channels are read again. So on one core, 1,000 nodes cannot all be back within a second.

## Before and after, three times each

Commits 4cd285aa and 024613ab took turns on a 32-core EPYC that ran only these two scenes, side by side. The second has the queues, the spreading and the P-256 keys together, and other work too, so this is no figure for one change. Waits are in ms.

| | before | after | target |
| --- | --- | --- | --- |
| `share`, p99 | 1,145; 1,104; 1,518 | 36; 29; 25 | 10 |
| `share`, packets for an update | 26 to 28 | 26 to 28 | 15 |
| `reconnect`, longest wait | 14,250; 34,365; 15,972, each with a broken promise | 5,153; 3,112; 3,060, with none | 1,000 |
| a kill after it, longest wait | 1,643; 18,746; 607 | 60; 79; 62 | 50 |

In `share` an update costs the replicas 1,500 µs, so their ten cores are three quarters full. The CPU for an update is the next thing to cut.
