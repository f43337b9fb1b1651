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
