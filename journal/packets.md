# Asking three replicas at once

## The problem

A pool has 1,000 nodes that each make about 60 updates a second, so a writer has next to nothing to batch. An update took 26 to 28 packets, against an aim of 15.
On [separate machines](pool-on-machines.md) a packet cost a host about 12 µs, and the network a fifth of its CPU.

## What the packets were for

The client counted what each write and each read held, in the model cell: 83 nodes, 5,000 updates a second, and three replicas 1 ms away. The kernel counted the bare acknowledgements. These are the means of the two calmer runs below.

| packets for an update | before | after |
| --- | --- | --- |
| the update | 4.9 | 3.1 |
| its shares | 4.6 | 2.9 |
| the duty's answer | 1.2 | 1.1 |
| the revocation, and its answers, where they travel alone | 7.5 | 5.3 |
| vouchers | 1.4 | 0 |
| pings and standing questions, both ways | 1.7 | 1.7 |
| delayed requests that found no packet to share | 0 | 0.6 |
| bare acknowledgements | 5.1 | 3.9 |
| between replicas, and the rest | 1.0 | 0.7 |
| **all** | **27.3** | **19.3** |

Each packet with data is one write, and nearly each is one read. The replicas' threads were switched in only 8 times for an update, since busy cores find more work before they sleep.
The duty already shared the update's packet. A revocation that was held for the next update mostly waited in vain, twice, and then went to all five.

## The design

Once the replicas report 1,000 turns a second, a writer sends an update or a lone revocation to three of them: the duty's holder, and those that last flushed first. It asks the other two at once if one of the three declines, and after the usual time plus 2 ms if they are late.
When three have said yes, the other two get the request in their next packet, within 35 ms, and do not answer. A replica in such a cell waits 22 ms longer before it fetches what its peers list.

No rule of safety changed, so the model has no new step. A call still ends only with three answers, and the delayed request is a slow message whose answer is lost, which the model always had. A third of the simulator's seeds now tell writers that the cell is busy.
The price is that a save is on three disks for up to 35 ms, where it used to reach five within a few.

## Each change by itself

They are in d685895a, behind switches that all processes changed together. Each row adds to the one that it names. There were three runs on 16 cores of an EPYC, with a turn of 3 s for each row.

| | design | packets | replicas' µs | player's µs | p50, ms | p99 | a revocation's p50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | as it was | 23.6, 27.2, 27.4 | 1,598, 1,542, 1,540 | 746, 773, 768 | 9.2, 6.3, 5.9 | 52, 25, 21 | 16.5, 10.1, 9.2 |
| B | A, with no ping while answers keep coming | 23.6, 25.3, 25.9 | 1,611, 1,547, 1,534 | 738, 744, 742 | 8.9, 6.5, 6.0 | 81, 28, 24 | 15.9, 10.9, 9.5 |
| C | A, with revocations to three | 22.8, 23.0, 23.4 | 1,640, 1,650, 1,587 | 686, 697, 670 | 8.2, 7.5, 6.2 | 31, 29, 20 | 8.9, 8.0, 7.1 |
| D | C, with a voucher in the answer | 22.7, 23.1, 23.7 | 1,625, 1,583, 1,559 | 701, 688, 682 | 9.0, 6.3, 5.5 | 48, 22, 19 | 9.2, 7.0, 6.3 |
| E | D, with updates to three | 20.1, 20.0, 20.0 | 1,626, 1,581, 1,561 | 663, 633, 621 | 7.8, 7.3, 6.4 | 22, 22, 16 | 7.1, 6.7, 5.9 |
| F | E, with no quick probes while four answer | 19.2, 19.7, 20.0 | 1,624, 1,559, 1,480 | 653, 624, 587 | 8.7, 6.5, 5.6 | 24, 25, 15 | 7.9, 6.0, 5.2 |
| **G** | **F, with a delay of 35 ms in place of 20** | 18.5, 18.9, 19.8 | 1,590, 1,539, 1,515 | 633, 607, 588 | 7.9, 6.1, 5.5 | 21, 18, 15 | 7.2, 5.7, 5.2 |
| H | G, and a share waits for its running duty | 18.8, 18.8, 18.9 | 1,564, 1,569, 1,539 | 627, 618, 599 | 7.4, 7.1, 6.1 | 20, 20, 16 | 6.8, 6.6, 5.7 |
| I | G, with `TCP_QUICKACK` off after each write | 18.7, 19.5, 19.7 | 1,537, 1,432, 1,448 | 601, 587, 589 | 6.8, 5.1, 4.8 | 20, 14, 13 | 6.0, 4.7, 4.4 |
| J | G, with fewer pings from busy nodes | 19.2, 19.0, 19.4 | 1,496, 1,515, 1,434 | 590, 580, 574 | 6.0, 6.0, 4.7 | 17, 18, 13 | 5.5, 5.5, 4.4 |

The rows always came in this order, and I and J share a gain in time with no fewer packets. So some of the fall down the table is probably caches that warm, and it flatters G too.
A second cell, at 3,500 a second, went round A and G three times in each of two runs. The third run's script failed.

| | packets | replicas' µs | player's µs | p50, ms | p99 | a revocation's p50 |
| --- | --- | --- | --- | --- | --- | --- |
| A | 27.7, 27.6 | 1,880 to 1,956 | 834, 804 | 3.8, 3.6 | 11.1 to 13.2 | 3.6, 3.3 |
| G | 20.9, 20.7 | 1,745 to 1,857 | 703, 681 | 4.2, 3.9 | 10.8 to 13.6 | 3.9, 3.7 |

**So G saves a quarter to three tenths of the packets, and misses the 15.** The replicas' CPU falls by 7% at most, since loopback makes packets cheap. With cores to spare the median is 0.3 to 0.4 ms longer, because the slowest of three is later than the third of five.

B was dropped. Its p99 was worse in all three runs, and on the virtual clock the longest queue in a surge passed the test's limit, since only pings tell of all five queues. H, I and J gained nothing beyond the spread.

## On separate machines

One run on five hosts that were short of cores, with waits of 10 to 50 ms, **showed no gain**. At 15,000 a second an update cost 2,158 µs against 2,125, with other changes included. The packets that the hosts counted stayed at 36, and fell from 51 to 48 at 10,000.
The three seem to miss their patience nearly always there, so all five are asked. Revocations without vouchers also put 85 µs of curve work on the reading threads.
So a writer now goes back to vouchers while its duties take 6 ms more than the round trip. That is not measured. A patience that is not capped at 20 ms is the next thing to try.

## Wrong guesses

- We took the bare acknowledgements for TCP's timer. It sends only 0.4 for an update. A profile shows that Linux sends the rest from `recv`, probably when two small segments have come with none going back, as a duty's answer and its share do.
- We expected a share to be ready before its duty's answer. Under H only a tenth of the duties' answers came with a share, so it is presumably the other way round.
- An [earlier trial](pool-at-scale.md#second-designs) of three replicas saved only a tenth of the packets, and we expected little more.

## Not built

- **A duty's answer that waits for its share.** It should save about two packets, but needs a timer for a disk that turns slow.
- **Writers of one process that share connections.** Real nodes are separate processes, so only the player would gain.
- **A replica that passes requests on in batches.** It would put one node's flood on the links that carry freezes, and let a channel's updates overtake each other.
