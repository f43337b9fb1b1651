# What a node's word is good for

Three faults had one root: a replica believed, or needed, something about the node that it had no reason to.

## A replaced node could close a channel

Only reads and updates carried an epoch. An idle node never learned that it had been replaced, and its `close` was served like an operator's.

| option | result |
| --- | --- |
| Tell the node in each pong | Leaves 50 ms, and all the time that a paused node is asleep |
| The replica that takes the order checks the epoch | It may be one of the two that missed the takeover |
| **Every message carries the newest announced epoch, and an order is checked again after its look** | The look reads a majority, so one answer knows. No further round trip |

The same field fences the node from its side: any answer at all shows the later writer, before its contents are used. Facts from a fenced
node are still kept, since a revocation is true whoever brings it.

## One message stopped the cluster for good

Replicas merged the vector of every message. A ping of all ones took every incarnation to its maximum, and an announcement of the highest epoch left no room for another writer.

**Vectors.** Bounding the jump does not help: a step of one on all five entries dooms a cluster that has a replica away. Ignoring a client's vector is safe, but replicas
that reach the node and not each other would never again agree on one. So a pong carries a keyed hash of its vector, and the writer relays that to any replica that lacks it.

That exposed a wrong guess, that whatever vector the writer has seen is one that some replica holds. A replica can show an incarnation and lose it in a crash
before the flush. The writer used to put such an orphan back into the cluster without anyone noticing. Now it waited for it for ever: 11 of the first 1,500 seeds ended with a channel that took no update.
The writer's vector is now the merge of what the answering replicas show, so it can fall. A quorum needs only that its own answers agree, and a writer that
forgets a vector is no different from one whose messages were late.

**Epochs.** The counter has 32 bits and is stored in every tail. A limit on each jump alone would let a flood reach the end in under a minute, so steps come from a bucket: 65,536 at once, and ten a
second. Following a peer's promise is free. Without that, a node that emptied one replica's bucket would leave the next writer needing a jump that the other four refuse for ever.
The bucket uses the clock only to refuse.

## Revocations waited for trust

A doubted replica refused facts. With two away and a third rebooted, a revocation could not be saved, and one penalty took 11 blocks.

A revocation that passes a check against an old record is still true, so a doubted replica was made to save it. That rule has since been narrowed, as the last paragraph says. Its *refusal* stays void. Preimages are harder, because a replica drops one with the first
saved state that has no HTLC for it, and the guard against dropping it early relied on one of the three holding the newest update. With a doubted one among them, none may.
The writer knows, for a channel that it has read, and sends that number along. For any other channel the preimage is kept and used, but the call ends as unknown.

The simulator then failed 5 seeds of 1,500 with a saved fact on two disks. In each a stand-in disk had saved it, and the original had been put back. That original is an old copy by the
promise's own words, and its rejoin copies the fact. The oracle had called a disk current as long as no other had *rejoined* in its place, and now also asks that none has saved a fact.
Facts were not in the model, so the simulator was the only search of this rule. [The model of exclusion](exclusion.md#facts) later refuted it: a doubted replica now keeps a fact, but does not count.
