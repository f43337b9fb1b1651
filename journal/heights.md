# A height grows old, and is never unknown

**The problem.** The writer withholds the signatures of an offer that [may have outlived its payer's HTLC](bugs/waiting-forward-outlives-its-refund.md), which takes the chain's height. With no Bitcoin node it had none.
Withholding everything [stopped the node's own payments](bugs/own-payment-waits-for-a-height.md). So the writer and both connectors each guessed which offers were the node's own, and each guess bred a bug:
[a pruned payer](bugs/pruned-payer-makes-a-forward-own.md), [an adopted one](bugs/ldk-adopted-payer-is-refunded.md) and [an unguarded one](bugs/cln-unguarded-payer-is-refunded.md). Forwards that were in time [still waited](bugs/forward-holds-its-channel-with-no-height.md).
And a writer that kept its majority went by its last height for ever, however long the replicas stayed blind.

| option | verdict |
| --- | --- |
| Guess the node's own payments | Built three times, and removed. The lack of an incoming HTLC proves nothing. |
| A height in the step | A kept step is sent again unchanged, with its old height. |
| The node's bare height | A lagging node is the very fault. |
| The lowest of all bounds | Tightest, but one source that is wrongly low would loosen it. |
| **The highest tip, and a block for each five minutes of its age** | Chosen. |

Only the first and the last were built.

Each pong has the last height that the replica believed, and the time since it first did. The first build counted from when it last did, but a stuck Bitcoin node is believed for three hours. The node tells its own tip with the time in its header, less the two hours by which a miner may postdate it.
A current height comes before any of these, unless the node's own is higher. With no tip at all, every new offer is withheld.

**The pace.** Blocks come at half of it. By Lundberg's bound the chain ever gets 18 blocks ahead of it with odds under e^(-1.256 × 18), or 1.5 in 10^10. That holds for a steady hash rate, so not on a test network.
The price is that the bound runs away: an offer with 30 blocks left is held after four hours, when about 24 have passed. A cluster that is blind for so long has greater troubles.

**Three seconds of listening.** The first design waited only for a majority's pongs after an outage. But a replica that has just started answers pings before it has read the chain, and the writer's clock may have stood still meanwhile.
So after a start, and when a majority comes or goes, no old height counts for 3 s. The step waits, and does not end as `Unknown`. A current height ends the wait at once.

**Assumed.** The replicas' Bitcoin nodes and the node's own are not all stuck at once. If they are, the hours until they count as unfit come out of the margin.
And if no replica has a Bitcoin node, the clocks of the writer and the replicas have run. A stopped process's clock does, and a suspended machine's may not.

The model (`testing/model/src/stale_offers.rs`) has nine rules, and signs a stale forward without any one of them.
