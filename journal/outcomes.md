# A failure is stored, and outranks a later preimage

**The problem.** An offered HTLC counted as paid whenever its node held the preimage. A retry has the same hash, so [a refunded forward turned into a paid one](bugs/failed-payment-turns-paid.md).

| option | verdict |
| --- | --- |
| Share a preimage less widely | Built first. It mended one scene of three. |
| A final timeout outranks every preimage | It needs no storage, but an HTLC that was told as paid would then fail. |
| Agree on each outcome by ballots | It would also order a failure and a preimage that come in the same moment. It costs two rounds for each channel of a mass close, and a preimage cannot wait for a majority. |
| The channel refuses the later preimage | A reorg of over six blocks would then leave a paid HTLC failed for good. |
| **Store the failure as a fact, and hide the preimage from the node** | Chosen. Facts merge by union, so the order of copies does not matter. |

Only the first and the last were built.

A replica stores a failure once it has caught up and knows no preimage. It tells of a preimage from another channel once it has caught up with any two peers and knows no failure.
So [both can be told](bugs/failure-and-preimage-both-told.md) only if they come within one catch-up, about 0.1 s, or while the only replicas that have the failure are away. The failure then stands. We have taken that HTLC back, so neither answer loses money.

An HTLC that the close lacks [still yields](bugs/paid-htlc-told-failed.md) to a preimage. So does one whose preimage its own close shows after a deep reorg, and one that full disks had no reserve to store.

Release 0.5.0 cannot read the new facts. Its replicas are sent none, and clients get them at the end of the answer, which that release ignores.

## A preimage stays with its node

Up to 0.6.0 a preimage went to every channel that had received its hash, at any node. That defended the other part of an invoice that two nodes share, and spared a hop on chain. It bred six bugs:
[a needless close](bugs/neighbours-preimage-closes-channel.md), [the same after a forward](bugs/failed-forward-closes-for-a-neighbour.md) and [after a restart](bugs/restart-forgets-whose-preimage.md), [a half-added HTLC](bugs/half-added-htlc-passes-for-failed.md), and a preimage on one disk, [twice](bugs/retried-part-hides-a-lagging-zone.md).

| option | verdict |
| --- | --- |
| Remember in memory whose it is | Built, in 0.6.0. A restart forgets. |
| A second kind of fact, which the node's own save replaces | Every merge would need a rule, and each save would still wait for its neighbours. |
| **Share nothing** | Chosen. It deletes about 170 lines, and a save waits for no neighbour. |

**What it can lose.** A route through two of our nodes loses nothing, since each hop has its own delta and learns the preimage from its own onward channel, as between strangers.
An invoice whose parts end at two nodes does: if one node settles and the other saves nothing, the other's part is refunded. So each must save the preimage.

Two uses of another node's preimage remain, and neither is stored on an open channel. One that the chain has shown claims any node's output that is there to take. And the payer's end of a channel between two of our nodes [reads it from the payee's](bugs/payers-end-pruned-early.md).
