# Admission: the writer settles the terms, and the replicas judge by them

## Problem

A funder had a commitment signed that paid 98% of a 10,000,000 sat channel in fees. It revoked it, paid us 9,900,000 sat,
and mined the old one. The penalty worked, and had almost nothing to take. A delay of one block, and a history without end,
were accepted in the same way.

A limit is a setting, so replicas can disagree about it, and it can change while a tail exists. That rules out the obvious place.

## Where to judge

These were compared by argument, and the second is also a mutant. None was measured for speed.

| option | why not |
| --- | --- |
| In the validity rules | A replica drops a tail that fails them. After a limit is tightened, a freeze drops a saved n + 1 and chooses the revoked n. |
| Each replica by its own limits, three refusals ending the call | The other two hold a valid tail. A freeze or a later writer can choose it, so *refused* is false. The writer would also offer a second valid update for one `seq` and epoch, which the lost-receipt rule forbids. |
| The same, with *refused* only when all five refuse | True, but with one replica down a refusal becomes *unknown* for good, and the channel can never move again. |
| In the writer alone | It holds no state, so it cannot tell a channel that is shrinking from one that is growing. |
| **The proposal carries the terms** | Chosen. |

The verdict is then a function of the proposal and the state before it. Every replica gives the same one before it stores
anything, so one refusal proves that no tail exists. A proposal without terms is never judged, and the writer sends none
for a tail that it found or for a repeat of the newest step. The acceptor's steps are those of the model, less some
acceptances, and a refused update is one that was never sent.

Two cases were missed at first:

- A step that is sent again under a new epoch must keep its first terms. With fresh ones, the second attempt could be refused
  while the first is a tail somewhere.
- A repeat of the newest step is accepted by those who have it. A replica that missed it would judge it as new, and its one
  refusal would be believed.

Counts that differ between replicas (a channel's history, unfunded channels, a wrong funding output) take the same road: each
replica reports them with its pings, and the writer uses the third most lenient. The first draft reported a full history beside
the answer to an update. That lets one update through after each takeover, and for a wrong funding that is the one that costs.

## The fee limit

| rule | fails on |
| --- | --- |
| A fixed sum | Small channels, or full ones: 966 HTLCs pay 104,548 sat at 2.5 sat/vB. |
| A fee rate | Padding. 966 HTLCs at 200 sat/vB are 84% of a 10,000,000 sat channel. |
| A share of the funding | A 100,000 sat channel pays 28% at 100 sat/vB, honestly. And 10% of 1 BTC is too much for an empty commitment. |

So the limit is the lesser of a rate and a share, with an allowance for small channels. "No more than it pays already" needs no
slack for rounding, since removing an HTLC never raises the sum of the remainders. Any slack could be taken again with each update.

## The history limit

A cap on updates bounds nothing useful: a million updates of 966 HTLCs are 36 GB, and an honest channel may need the million.
A count in memory is lost in a rolling upgrade. So the record stores the count, in a second version of its encoding.

A channel at its limit is not closed by the cluster. The node learns it from the next refusal.
