# An LDK node on whole images

## The problem

Whole images of the machines pass for current. The replicas can check a guarded channel's secret, but nothing told them of an adopted channel's, and nothing told the node that its store had gone back or had two histories.
[Marks](marks.md) now refuse all but images from a window of a second, and this is what guards that window.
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

These marks are values in the store, and have nothing to do with the replicas' marks in the bucket.

### Merging them, which was removed

A three-way merge of the two histories needs their common ancestor, which the real one has mostly erased. So 0.6.0 put each run after a blackout *on trial*: it erased nothing and wrote under ids of its own, for 2,048 pages, or 512 once it had moved a channel.
When the real disks returned, a trial was *grafted* onto their history, with the monitors that it had taken further.

That had six bugs of its own, and three were still open: a second boot, two trials of which the later had acted, and any long run. The last has no fix, since the node must reuse old pages' room some time. Each blackout also spent ids, which are never freed.
With marks, images either never serve, or serve and have the real disks refuse. Two histories then meet only if an operator starts a real disk beside serving images. So the node only notices a fork, and stops. Commit c9cc22bf is the last that merges.

A fork used to end a doubt, since it showed that the real disks were back. It now shows only that one of them has rejoined from the images, so the doubt stays.
A store that 0.6.0 left on trial, or has grafted, opens as it is. One with two histories that are not yet grafted opens only for a recovery.

## A rollback under the node

Writing a new snapshot would need no copy of the pages, but would race with the entry, the uploads and the erasures in flight. The node keeps each page instead, and a large value's pages share its bytes.
The objection to 0.4.0's mending was that it writes on images whose real disks may return. It writes what those hold, under the same ids, so they agree. A page whose id the images use goes to a spare id first, so some log is whole at every moment.
