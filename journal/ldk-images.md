# An LDK node on whole images

## The problem

Whole images of the machines pass for current. The replicas can check a guarded channel's secret, but nothing told them of an adopted channel's, and nothing told the node that its store had gone back or had two histories.
Three scenes showed it: a freeze at a revoked commitment, a lost write, and a store on which no node could start. The options that were not chosen were judged by reading.

## Doubts

| where the node's word is kept | verdict |
| --- | --- |
| In the tripwire | Any node could then stop every other's closes. |
| In a reserved value | One put covers all channels. But a replica that rejoins is trusted for channels before it has the values, and a full disk takes no value. |
| **As a fact of each channel** | It is copied with the record that it is about, fits the reserve, needs no epoch, and is bound to its node by the rule for all facts. |

My first plan had the voters refuse. But a peer's close freezes its channel too, and a channel that is never frozen is never pruned, and would block the recovery for good.
So orders are refused, and the commitment is held back at the trusted look that precedes each broadcast. That also covers a channel that was frozen earlier.

A doubt does not end with our next commitment, as that of an orphaned share does: the real history may have revoked the next one too. It is lifted only on the way to a close, so it never has to be raised again.

At first every proof raised one, which [cost a sound cluster an HTLC](bugs/ldk-backups-proof-doubts-a-sound-cluster.md). Sparing every store that was never current would be unsafe, since images of it look the same. Lives are the only evidence that images cannot repeat.

## Two histories of the store

A long run on images overwrites or erases every stray entry, so the evidence has to be somewhere that it never writes.

| evidence | verdict |
| --- | --- |
| Ids of its own for each run | A freed id keeps its stamp for good, so a node that crashes in a loop would use up its share. |
| A mark that is put beside each entry | A dead writer's late mark looks just like a confirmed entry on real disks. |
| **A mark that is put after the entry, one for each era** | A mark then proves that a majority had the entry. Any loss takes three new incarnations, so a mark is needed only that often. |

A commit of guarded channels alone does not wait for its mark, since the cluster's records expose a manager that lacks it.

A three-way merge of the two histories needs their common ancestor, which the real one has mostly erased. So only a run that has moved no channel is merged, from its own entries. Its manager and monitors are dropped, and the node's own keys are written again.
If it holds an adopted peer's proof, the node still recovers, but from the real history.
A recovery drops both managers anyway, so a short run that has moved a channel is merged for that alone, with the monitors that it has taken further. Letting it use all 2,048 pages would spend the ids of one among 1,000 nodes in eight blackouts.

## A rollback under the node

Writing a new snapshot would need no copy of the pages, but would race with the entry, the uploads and the erasures in flight. The node keeps each page instead, and a large value's pages share its bytes.
The objection to 0.4.0's mending was that it writes on images whose real disks may return. It writes what those hold, under the same ids, so they agree. A page whose id the images use goes to a spare id first, so some log is whole at every moment.
