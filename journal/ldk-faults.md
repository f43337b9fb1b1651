# An LDK node through any move, crash and takeover

The manual is [docs/ldk.md](../docs/ldk.md). Everything here was checked against `lightning` 0.2.9. It corrects [the signer's entry](ldk.md), which took
LDK's request for a secret as proof that the monitor was written.

## What proves that a monitor is durable

LDK asks for a secret from three places. Two of them wait for the persister. The third, `signer_unblocked`, retries a deferred call with whatever commitment is
newest. A peer that asks for an old revocation again, and sends its next commitment at once, gets that retry made for a commitment whose monitor update LDK is holding
back. The cluster then closed at a commitment that the monitor never got, and the node refunded 1,000,000 sat that the peer went on to claim.

| option | verdict |
| --- | --- |
| Close the channel of a peer that moves on while a call is deferred | LDK also defers a revocation that it has been given, behind a signature, so the guard cannot tell. Not built. |
| Wrap the node's own persister | An asynchronous one reports to the `ChainMonitor` and not through the wrapper, and nodes that exist have none. Not built. |
| Search the node's own store for the commitment | A read proves no flush, and the layout is the node's. Not built. |
| **The guard's persister says so itself. A node's own is heard through LDK's first call, and retries are marked** | Existing nodes need no change. A node must not call `signer_unblocked` itself. |

We went through the other inferences.

| the guard assumed | found |
| --- | --- |
| A commitment of theirs is written before LDK asks to sign it | True in 0.2.9, which closes on a revocation while it owes a signature. We expected the same hole here, and our test for it only showed that close. The crate now requires 0.2.9, and the guard's persister is asked as well. |
| An update that holds the peer's signature holds our commitment | A payer can put any bytes into the update that claims its payment. The kind of step is now checked too. |
| A step that was sent ahead is answered only after its commit | A retry could collect it sooner. |
| The first commitment needs no monitor | LDK sends `funding_signed`, or a zero-conf `channel_ready`, as soon as the signer lets it. A kill then closed a channel that had opened. That step now waits for the monitor, which adds a round trip to an opening. |
| A monitor that signs a commitment has saved it | It signs from memory. An adopted channel now looks for that commitment in the store's log. |

## The move

A stock node runs none of our code, and has no lock. A busy one shows by its writes, and an idle one not at all.

| option, for an idle node | verdict |
| --- | --- |
| Wait until it would have written | Its scorer is saved every 5 minutes, if it has one. Not built. |
| Check the old store again at the first start | That start may be on another machine. Not built. |
| Broadcast no moved commitment until its peer has confirmed it | A peer that stays away could then keep an expired HTLC. Not built. |
| **Swap the monitors' folders for files** | LDK panics on its next write, before it revokes. It works only for a `FilesystemStore`. |

## LDK's races

**`channel_ready` with a later point.** The manager that is saved with a new monitor is always still waiting for it, and `load_existing_monitor` does not end that wait.
The persister now reports each such monitor as complete at the start.

**The repeated fulfil.** The monitor update of a claim made twice is the same, byte for byte, as that of a holding cell with one claim. `ChannelDetails` shows no difference either.

| option | verdict |
| --- | --- |
| Require LDK 0.3 | Nodes on 0.2 have to keep working. |
| Search the manager's bytes | A peer chooses the bytes of its onions, and could have every commit rewritten or refused. Not built. |
| Refuse the commit and stop | It turns LDK's panic into ours. Not built. |
| **Recognise the fields by the lengths of LDK's writes, and blank the second claim out** | The node still panics once, and its standby goes on. |
| **A handler in front of the manager, which frees the cells before a repeated fulfil** | No panic, but the node has to use it. |

## Declining a forward

| lever | verdict |
| --- | --- |
| Withhold the signature | The HTLC stays in LDK's commitment until the incoming channel is closed for it. |
| `accept_forwards_to_priv_channels` | Private channels only. |
| A dust limit of zero | It acts only on dust, and closes channels on an `update_fee`. |
| **An expiry delta that nothing can meet** | It works for every channel, and is saved with the manager. It costs gossip, so relapses back off. |

## A full store

Erasing a value before the entry that removes it would leave a log that cannot be read. Pages kept as ballast would each serve one entry, and a store that is already full
has none. So the writer got a reserve beyond its limit, inside what replicas have always accepted, and the node's own keys stop well before it.

### A commitment that cannot be saved

An adopted channel's monitor asks to sign only its newest commitment. If the disks fill before that is saved, signing it risks the whole balance, and not signing it loses a forward.

| option, judged on paper but for the first and last | verdict |
| --- | --- |
| A ballast, which full disks halve | Built (e0c5f572), in 172 lines. Any fixed size has a bound, and [three cases](bugs/ldk-no-ballast-needs-a-restart.md) still needed a restart. |
| Hold `commitment_signed` until the ballast has room | Disks that are down to their reserve take no ballast either. |
| Hold it until the message is saved | A successor would have to replay the peer's messages into LDK, over a connection that does not exist. |
| Give the monitor the old commitment again | The monitor closes by itself at a deadline, and has then chosen already. |
| **Let the manager take it, and keep the update from the monitor until it is saved** | The monitor never has a commitment that the store lacks, so a close needs no write but its note. |

A plain queue behind the update would keep a preimage from the monitor, which then would not close for its HTLC. So a preimage or a revocation's secret passes, and the two swap ids. At first the whole update passed, [with the peer's next commitment](bugs/ldk-revocation-passes-with-a-commitment.md). A close replaces the waiting update by an empty one.
If its commit lands after all, a successor has both commitments, and a monitor knows its last two. The handler no longer has to drop commitments on full disks.

## What the storm found

The gentler examples passed throughout. The storm failed in four ways.

| after | fault | fix |
| --- | --- | --- |
| 15 kills | A retry got a secret just after the commit and before LDK had heard of it, so the revocation overtook a commitment, and the peer closed | A new commitment's secret waits for LDK's first call too |
| 3 and 53 kills | A debug build of LDK panicked on an action in its own manager, at every start | The action is saved as one that LDK skips |
| 16 kills | The zero-conf opening above | The first step waits for the monitor |
| 94 kills | An honest peer reconnected while a signature was deferred and a monitor was being written. LDK sent the commitment on the retry, still meant to send it after the write, and closed on the peer's revocation | After a reconnect, a retry gets no signature until LDK has made a first call |

With those fixed, eight seeds of 125 kills each, in a debug build on a busy 32-core machine, closed no channel and ended with the right coins. They made 62,481
payments and told 11,269 lies. One seed first hung because a stock peer had no ping timer, and so never noticed a killed router. The peers now have one.

A node without the handler, with 400 payments in flight, met LDK's panic once in 100 kills, and its standby went on.

The storm's peers do not deny having a signature. After a start the guard has to fetch that again, and LDK closes the channel if the revocation comes first, which only a liar can bring about.
