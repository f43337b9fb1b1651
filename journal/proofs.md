# A cluster that is shown to be behind

## The problem

All five stores were put back to an hour-old copy. The node went on asking, with a receipt for a state that no replica had. The replicas answered *behind*, as to any lag,
and when an HTLC of the old state expired they published a revoked commitment. The evidence had been on the wire the whole time.

## What counts as proof

| candidate | verdict |
| --- | --- |
| A receipt | Kept. It is a keyed hash that exists only once three replicas have flushed the update. |
| One of our own secrets | Kept. BOLT 2 has every peer send one, so it works after the node has forgotten everything. |
| The peer's signature on a later commitment of ours | Rejected. It needs only a point, and a node may fetch points ahead, so a peer of such a node could stop every close. |
| A step whose number is too high | Rejected. Any peer can make one. |

Secrets derive from the low 48 bits of their number, so an old secret also fits its number plus 2^48. That would have let any peer stop the cluster, and has a mutant.

## Lag or loss

A replica that was paused meets a later receipt in every update, so a proof alone means nothing. A look at three trusted replicas decides. To keep that off an update's path, a replica takes
at most 64 such receipts and first gives itself 100 ms to catch up.

Waiting for the node's next step was not enough: an overdue HTLC closes its channel as soon as there is trust. So the writer shows its 32 newest receipts to replicas that are still doubted. Showing
every channel's would be 3 MB for each replica in the middle of a blackout's recovery, and one proof stops all closes anyway.

## Where to stop

My first plan was to fail the trusted look that precedes each broadcast. The broadcaster takes a failed look for a lost majority and pauses *all* claims, penalties too. So the watcher is told instead, and drops only its commitments.
Freezes stop as well, at the voters, since a freeze is for ever and would outlast the stores' return.

## When to go on

| rule | what goes wrong |
| --- | --- |
| once the proven state is back | One store may bring that channel, and lack another. |
| once three stores have returned | The update may be on only the last of them, and a freeze among the other three misses it. |
| **once three replicas have copied from three returned stores** | Kept. |

A store has returned only if it *starts* with the state, since a restored one soon copies it. My first test of that failed: the last update before a blackout is an unchecked tail, which I had not counted.

Returned stores are older than the backups that rejoined in their place, so their peers expose them. Three at once would have been three lost stores, and all the right disks would then have stopped the cluster for good.
So they need `replace`, and do not count towards the three.

After `accept-loss`, each peer that reconnects brings another proof. If each stopped all closes again, a peer could choose the moment. A new loss takes three new incarnations, so the decision covers every proof until then.

## Waiting for the receipts

With all five stores restored, an HTLC 40 blocks overdue and the gateway paused for 4 s, a revoked commitment went out: the grace after an outage is skipped for an HTLC that is about to be lost.

| rule for a replica that has rejoined | what goes wrong |
| --- | --- |
| wait for the node as long as the HTLC's deadline allows | It allows nothing in this very case. A backup that is some hours old has HTLCs at every distance from their deadlines, so any exemption leaves some channel exposed. |
| wait for the node without limit | A node that died in the same blackout would cost every pending HTLC, and the replicas are meant to work with no node. |
| end the wait at the node's first ping, or at any proof | The receipts follow the ping by a round trip. A peer can bring about a true proof for its own idle channel, and so choose the moment. |
| **wait for the node's receipts, for 30 s or one block** | Kept. |

A running node ends the wait before the rejoin does, so it costs nothing. Without one, a close goes out 30 s later, and so misses a block in one blackout of twenty, and never two. A peer can neither start the wait, which takes a rejoin of every
replica that could close, nor lengthen it. By staying away for 30 s it keeps its own proof from a restarted node, but any other peer's proof stops all closes.

The wait narrows the case and does not close it. A node that stays away longer, or a Bitcoin node that is still reading blocks when it is first believed, lets the close go ahead. So the runbook still stops the Bitcoin nodes first.

## Not done

Updates go on during a setback, so that HTLCs can still be resolved off chain.
The rules here only add refusals, and are tested on the real replicas, not in the model.
