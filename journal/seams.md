# Losses at the seams

The code and the docs were read afresh for one thing: a way to lose money under default settings, as a peer, a payer or a
tired operator. Each "limit" in the docs was a place to start. Nothing found could release a secret early or sign a revoked state.

| fault | how it showed | fix, and what else was weighed |
| --- | --- | --- |
| After an upgrade with the old `rpcwhitelist`, no penalty and no close went out. | Every claim waits for a look-up, and every look-up began with `gettxout`. A whitelist is the same on all five nodes. | The index alone is believed while that call is forbidden. The alarm stayed, but an alarm is no penalty. |
| A preimage shown on an adopted channel's commitment reached the cluster 256 blocks late. | LDK names preimages only for a closed channel, so a node that stopped meanwhile lost the HTLC. | It is read from the bytes of the monitor's update: 3 blocks after the close, in the same check. |
| A peer that named our payment key as its own made its commitment pass for ours. | Pinned, it was never paid for through our anchor. | With equal keys our commitment is built and compared. Refusing such channels would have been a new limit, and no help to open ones. |
| A cooperative close was called a theft after the sweep address changed, even one that had confirmed before. | The alarm said to treat the seed as leaked, and the channel was never pruned. | A close that the node ordered, with amounts that fit, is cooperative. An alarm still names the other address. Storing old addresses would have needed a new record. |
| Overlapping twins closed a channel after 10 s. | The grace followed a key, and twins share one. | Once twins come or go, only the 2 blocks count. Restarting those too was rejected: one HTLC that we are owed, with twins for cover, looks exactly the same. |
| The runbook destroyed a replaced disk first, and called an empty store always safe. | With two more stores lost, that disk is the only way to go on. | It is destroyed last. |

A wrong guess: that a limit lets a peer wedge a channel with HTLCs pending, and gain by it. It can stop the channel, but so can silence, and
deadlines, facts and claims never pass through admission. What the fee limit does give is a way for a *payer* to close a small LDK channel,
since LDK's signer cannot fail one HTLC. Raising the limit would give the same sum to a peer that mines, so it stands.

## Claims that only our own nodes held

Six seeds in 364,000 failed on chain. Three were the judges' mistakes. The other three:

| fault | fix |
| --- | --- |
| A penalty of 537,000 sat was scattered after rates fell. The part that had to replace it brought 432,000, and asked for no coin because its own bid was low. Neither it nor the whole was ever sent again. | Replacing our own batch counts as outbidding, which may take coins. |
| A reorg dropped a sweep at the miner alone. It already paid more than its later bids, and was announced again only at its deadline. | Any claim that six blocks have skipped is announced again. |
| A sender ran out of coins for eleven scattered parts, and its stand-ins waited 1.5 s each. | They wait 0.2 s, as after an eviction. |

Two first tries failed, each once in 15,000 sieges. Hurrying the stand-ins for parts that need no coin made one regroup on a stale mempool and overpay.
Sizing parts by a third of the whole budget left none able to replace the batch on our own commitment, where only half may go on outbidding. Parts are now sized by that limit.

## A penalty with one block left

After an outage, an overdue penalty opened at twice a lagging estimate, and a jump in fees cost it one more block. One that first becomes possible in
its last block now opens near its top. Doing that for every late penalty was rejected: a cheater who pins for two blocks could then make us pay it,
and the tail of a mass cheat would pay it thousands of times. So a penalty that waited in a minority, with its replicas running, still opens low.
