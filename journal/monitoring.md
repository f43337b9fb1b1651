# Alerts that name the cause

## The problem

An operator's trial of 0.6.0 staged troubles beside a Prometheus with the shipped rules. A lost majority paged within 50 s. A cheat raised nothing, and `status` counted one more closing channel. A slow disk took ten minutes to raise a ticket, and a node that was locked out of its gateway looked like one with nothing to do.

## Where a node's troubles are told

| option | verdict |
| --- | --- |
| Scrape each node | Only the gateway has metrics. Core Lightning's connector and an LDK node have none, and each added node would need a target |
| **The node tells the replicas** | Chosen. One scrape job covers every kind of node, and `status` can say the same |

A node repeats each trouble every 3 s while it lasts, and a replica forgets it after 10 s, so nothing has to be cleared. A node with no trouble sends nothing. A fenced gateway reports on connections of its own, since its writer has none. A revoked node cannot report at all, so the replica notes that refusal itself.

The first version, in commit 53f42b5b, reported slow links from inside the writer's state machine. The reports now come from a timer in the client, which leaves the writer's loop as it was.

## Disks

A percentile over five minutes is slow to rise, and a slow disk makes few flushes to count. The replica now averages its flushes and idle probes over time, with a memory of 5 s. The page comes only when fewer than three disks are quick, since until then no update waits.

## Cheats and closes

A cheat is a gauge, which lasts until the close is buried, so a Prometheus that starts late still sees it. Closes that nobody ordered are a counter by reason. As a gauge they would never be zero on a large node, and a new one would go unseen.
