# Alarms: each waits for its evidence, not for a timer

## Problem

[The independent check](audit.md) saw two false alarms on real machines: an ordinary cheat that "matches no known state",
which means a leaked seed, and a call for fee coins from a replica that had just started. An alarm goes to the node at
once, so each was a wrong answer. A delay after every start was tried first. It broke three tests that expect a true alarm.

## Causes

Each has a test in `crates/claims/tests/chain/alarms.rs` that fails on `b4c4929`. The test machines got a slow disk for this.

| false alarm or event | cause | now |
| --- | --- | --- |
| unknown close | The engine gets a record before the store has flushed its history. The alarm was raised on that first reading as soon as a look ended, while the second reading was still running. | A reading carries the evidence that it began with. |
| unknown close | A history of over 16,384 HTLCs comes in several fetches, and the view has the newest state after the first. | A view counts only once the replica's own flushed record has caught up with it. |
| unknown close, and a spend by *unknown* | Three doubted replicas, one with an old disk, may all lack the state. By the same path a cheat is the *counterparty's* honest close. | These need a trusted majority. |
| fee coins | Before its scan, and before it had heard its peers, a replica marked claims as lacking coins. Then it became their deputy, and kept the mark for 1.5 s for each place in line. | Only a plan made with a ready wallet counts. |
| fee coins | Others had spent a returning replica's share. They still had coins, and paid. | Its own shortage counts if no share covers the fee, or if it outlasts every replica's turn. |
| not watching the chain | After a pause of over 3 s, the last answer was old. | The 3 s of a start follow a pause too. An alarm already raised stays. |
| cannot look up, cannot scan | One call failed as the node went away, and its error outlived the outage. | A failed poll clears both. A look-up's error needs a later answer from the node, and a scan's a second failure. |
| missed deadline | A replica read several blocks at once. A claim that had confirmed in time stayed listed until its new output was looked up. | A claim with a spent input raises nothing. |
| not worth the fee | A stale replica took a cheat for an honest close, whose claims have no subsidy. | Nor does a claim that rests on its own record of such a close. |

No way was found, by reading or in the simulator, to raise "a claim cannot be sent" falsely. A deadline that a reorg makes a
claim miss is still reported: it has been missed.

The fee-coin cause fits what was seen (one replica, for about 3 s), but those runs were not repeated. Two first tries at its
test passed on the old code, because all five scans ended together, and each replica then looked at every claim again.

## With only doubted replicas

| option | verdict |
| --- | --- |
| Raise the alarm for a leaked seed, as before | It can be wrong. |
| Say nothing until three are trusted | A cheat that the three cannot punish would pass in silence. |
| Make only trusted looks | A penalty would wait for trust. |
| Alternate the two looks, and after 3 s say that the close cannot be explained yet | Chosen. A close by the counterparty costs each replica one more look. |

## Measured

The simulator now has the rule "no false alarm". The old engine breaks it in 3 of the first 5,000 seeds, and the new one in none
of 20,000. The rule does not judge the alarms for the chain, for deadlines or for the fee rate.

On one busy machine, with `audit.generate SEED --channels 3000 --rate 600 --scale 8`, lines in the five logs:

| trace | alarm | before | after |
| --- | --- | --- | --- |
| seeds 1 to 6 | the Bitcoin node "is not answering", the text after a pause | 5 | 0 |
| | missed deadline | 96 | 36 |
| 12,000 channels, and 15 restarts with 8 old and 4 empty disks, on 4 cores | unknown close | 2 | 0 |
| | missed deadline | 13 | 4 |
| the same on 8 cores | missed deadline | 12 | 0 |

No run asked for fee coins. The storms have reorgs and outages that make claims late, and their remaining alarms were not
judged one by one. On 4 shared cores the cluster was overloaded, with a median wait of about 1 s, and closes missed their
deadlines with both engines: 49 before and 21 after. Every other run kept every promise that it tested.

## What each alarm waits for

A replica that starts, rejoins or wakes raises an alarm only once it can know:

| about | it waits for |
| --- | --- |
| the chain | 3 s after a start or a pause |
| another replica's chain | 3 s of disagreement |
| a freeze | an HTLC within 6 blocks of calling for a close, and 3 s without three trusted replicas. Whatever the cause, it also comes when a close has been due for 20 s |
| look-ups | a refusal or 2 s of failures, and then for the node to answer another call, since an outage has its own alarm |
| the scan | a second refusal in a row, or 2 s of failures |
| fee coins and rates | two other replicas' estimates, and its scan. If only its own share is short, it gives the others their turns first, which takes up to 13 s |
| an unknown close | a trusted majority's records, and their history on its own disk. With only doubted replicas, it says after 3 s that it cannot explain the close |

The event for a spent funding output also waits for a trusted majority before it says *unknown* or *counterparty*.
Claims do not wait.
