# Each HTLC has one outcome

## Up to 0.6.0: a failure is stored, and outranks a later preimage

**The problem.** An offered HTLC counted as paid whenever its node held the preimage. A retry has the same hash, so [a refunded forward turned into a paid one](bugs/failed-payment-turns-paid.md).

| option | verdict |
| --- | --- |
| Share a preimage less widely | Built first. It mended one scene of three. |
| A final timeout outranks every preimage | It needs no storage, but an HTLC that was told as paid would then fail. |
| Agree on each outcome by ballots | It would also order a failure and a preimage that come in the same moment. It costs two rounds for each channel of a mass close, and a preimage cannot wait for a majority. |
| The channel refuses the later preimage | A reorg of over six blocks would then leave a paid HTLC failed for good. |
| **Store the failure as a fact, and hide the preimage from the node** | Chosen. Facts merge by union, so the order of copies does not matter. |

Only the first and the last were built.

A replica stored a failure once it had caught up and knew no preimage. It told of a preimage from another channel once it had caught up with any two peers and knew no failure.
So [both could be told](bugs/failure-and-preimage-both-told.md) if they came within one catch-up, about 0.1 s, or while the only replicas that had the failure were away.

An HTLC that the close lacks [still yields](bugs/paid-htlc-told-failed.md) to a preimage. So does one whose preimage its own close shows after a deep reorg, and one that full disks had no reserve to store.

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

## The chain decides an output

The first table rejected a final timeout, since an HTLC that was told as paid would then fail. That holds only while a preimage from elsewhere is told at all. So it no longer is.

| option | verdict |
| --- | --- |
| Each replica votes for the outcome that it meets first | A new protocol, with rules for rebuilt and full disks, for a bug that loses no money. Not built. |
| Hold the failure while the node's incoming HTLC is pending | It needs the other channels again, so a full replica could tell nothing. Not built. |
| Hide an undecided HTLC's preimage from reads | A node with an unguarded incoming channel may have no other copy, and would lose the forward if the close were late. Not built. |
| **An output is paid only if its own close shows the preimage** | Chosen. Facts need no order, and a failure needs a look at one channel. |

That is stored as `Claimed`, since a mempool forgets. The fact names no expiry, so where the channel has parts with several, it is `PartlyPaid`, which voids no failure. Both kinds were in the format already.
A read still shows every preimage that the channel holds, but for one that only a taken-back HTLC has, and names the paid HTLCs apart.

**What it can lose.** Nothing: a failure is told only once we have the money, and the preimage goes on defending the incoming HTLC. A node that refunds its payer gives up a windfall that 0.6.0 kept.

Two cases were missing from the first design:

- Twins are told together. If the commitment has paid the peer for one and the other times out, that failure would stand for both, and the node would refund a paid forward. So twins count as absent if the close has fewer outputs than some commitment lists.
- Our own claim of a received HTLC also shows a preimage in the channel's close. It does not pay an offered HTLC beside it.

An HTLC that the close lacks is as before, but that its `Preimage` comes when the close is six deep. Until then another close, which has its output, could take that one's place.

The model (`testing/model/src/outcomes.rs`) has both halves in six rules, each of which is needed. It assumes that [a claim in a mempool reaches two peers](bugs/lone-mempool-claim-is-told-twice.md) within six blocks.
