# A signer for LDK that survives the node's crashes

The manual is [docs/ldk.md](../docs/ldk.md). Everything here was checked against `lightning` 0.2.9. [A later entry](ldk-faults.md) corrects what
this one infers from the order of LDK's calls.

## LDK shows some things only once

LDK calls `validate_holder_commitment` and `validate_counterparty_revocation`, needs the answer at once, and then persists.
So a crash can leave LDK ahead. It then asks for a secret whose replacement the cluster never saw, and never shows that
commitment again.

| option | verdict |
| --- | --- |
| Block in `validate_*` until the cluster has saved | Every message of every peer would wait on the network. Not built. |
| Delay the monitor's write until the cluster has saved | The manager is written on its own, with the pending monitor updates inside, so the gap stays. Not built. |
| Read both back from the monitor at the start | They are private. It would take force-closing a copy of the monitor under a spying signer. Not built. |
| **An outbox in the node's own store** | One more local write for each of the two calls. |

We took each safeguard out in turn, to see that the example notices.

| taken out | the example, with 200 payments |
| --- | --- |
| sending the outbox's commitment at the start | payments stick after 66, at a restart under faults |
| sending its revocation at the start | the cluster never gets the last revocation, after a crash with the node ahead |
| handing over preimages | the cluster does not collect the HTLC while B is off |

## The cluster must not be ahead either

At first the signer sent our commitment as soon as LDK showed it, so that the round trip ran beside the monitor's write. We
held that a crash with the cluster ahead costs nothing, because the peer sends the commitment again. It need not. If it
stays away and the channel closes, the cluster closes at a commitment that the monitor has never seen. At its next start LDK
(`get_onchain_failed_outbound_htlcs`) takes an unknown commitment for one with no HTLCs, and refunds them all upstream. The
peer then claims on chain. In the example B refunded a payment of 200,000 sat that C could still claim.

| option | verdict |
| --- | --- |
| Have the cluster keep the commitment before, and close at the one that LDK names | That one may be revoked, and the cluster closes with no node attached. Not built. |
| Show the monitor the cluster's commitment at the start | LDK has no public call for it. Not built. |
| **Send the commitment when LDK asks for the secret before it** | LDK asks only once the monitor's write is complete. The write and the round trip now follow each other. |

The cluster may now close at the commitment before LDK's newest, which is unrevoked and which the monitor keeps. A cluster
that is ahead at a start now always means an old backup, so `Behind` is exact. The example's store is in memory, so it does
not show what the lost overlap costs: one write of a monitor for each commitment.

The example had hidden this by telling LDK that a write was complete before it was, and holding back its messages instead.
It now reports each write after the commit.

## A peer can skip the signer

That design took for granted that LDK asks for a secret before it acts on a commitment. A peer can prevent it. It hangs up while the monitor is
being written, comes back during a later write, says that it has our `commitment_signed`, and revokes. LDK asks its signer for nothing, and
forwards. In the example B paid 1,000,000 sat for an HTLC that the cluster never had.

| option | verdict |
| --- | --- |
| Send our commitment when the revocation comes, and hold every signature until it is saved | It keeps a channel with a proven liar, and their commitment numbers then have a gap that the cluster refuses. Events for payments to the node would not wait. Not built. |
| **Refuse a revocation unless the cluster has signed the commitment after it** | One comparison. LDK closes the channel before it acts, as it does for the lies that it can see itself. |

## `Behind` was not exact

It compared only our own commitment numbers. A store from just before a forward has the same, and B refunded 1,000,000 sat that C could
still claim. The missing fact is the last commitment of theirs that LDK has built, and LDK shows it to the signer only after the monitor's write.

| option | verdict |
| --- | --- |
| Write each request to the store, and refuse to start if the cluster is ahead | A store may defer its flush to the next monitor's, so a plain crash would look like a backup. |
| Search the stored monitor for the commitment's txid | Exact, but only for the layouts of a store that we know, and any other would lock a healthy node out. Not built. |
| Compare the manager's HTLCs with the cluster's | It needs no write, but says nothing of a channel that LDK closed as it loaded. |
| **The first, as a suspicion that the third can clear** | One more write for each signature. |

To recover we first meant to close the upstream channels too, so that no refund could be signed. That misses the opposite loss: the old manager still
has the HTLC waiting, and forwards it again over another channel to the same peer. One check at signing covers both, and closes only where LDK does ask.

## Cooperative closes

LDK drops an agreed close from its manager and tells the monitor nothing. At the next start it finds a monitor with no channel, and asks to
sign our commitment. With its own signer that loses a race in the mempool. Here it changed the intent to forced, so the request is now ignored.

LDK also force-closes after two ticks of a fee negotiation, with an error that makes the peer do the same. Blocking in the signer would stop the
timer, along with the whole node. Telling only the manager that the peer has gone makes the peer's next message fatal, and leaves the peer's timer
running. So the node really hangs up, by handing the manager a `tx_remove_input`, to which its only reaction is a warning and a disconnect.

## A payment to the node itself

`save_preimage` only sent the preimage. With the cluster out of reach and then a crash, LDK had reported the payment as
claimed, and would show the preimage again only if the payer reconnected. In the example the payer timed out 200,000 sat.
The preimage now goes to the node's store first, under a key of its own, since a channel's record is written from LDK's
threads.

The first version of that check passed without the fix. What the writer had sent into a cut link arrived when the cut healed,
after the crash. The example now waits until the writer has noticed the cut, which also tightens its older crashes.

## An outbox does not help a node that stays off

LDK forwards an HTLC as soon as the sender's revocation is on the local disk. If the node then died for good, the sender
could publish the revoked commitment unpunished. A preimage has the same gap, across two channels. So no signature or
secret leaves on any channel until the facts known before it are saved. The facts set out first, so they are normally
there already. The barrier has a unit test; the example does not hold back a fact to try it.

## Points

An error from `get_per_commitment_point` panics LDK on a reconnect, and the peer picks the index. An update's answer
brings the point of n + 1, but LDK asks for n + 2 in the very call that shows n. We fetch 32 at a time, at least 16 ahead,
and block on a miss, never answering "later".

## Two things that the traits do not warn of

- LDK broadcasts a funding transaction with no signer call after `validate_holder_commitment`, so nothing can defer it.
  Hence `may_broadcast`.
- A public channel needs the funding key's signature on its announcement, which is hashed as a transaction is. The cluster
  signs only messages of exactly 174 bytes. What is hashed to spend a funding output has 228.

## Speed

Four release runs on a 32-core machine at a load of 60 to 100, so the noise is larger than the first row's difference.
The three nodes share a thread and flush nothing, while the cluster flushes every step.

| payments per second | LDK's own signer | guarded |
| --- | --- | --- |
| 16 at a time | 222, 204, 127, 194 | 247, 178, 170, 173 |
| one at a time | 125, 141, 100, 109 | 48, 33, 36, 34 |

With 16 under way the nodes' thread is probably the limit. One at a time, a payment waits for several round trips in turn.

## Wrong guesses in the example

Each of these failed a run in which the cluster had done right.

- With several channels to C open, LDK forwards over whichever has the least to spare, not the one in the route. Each
  path now opens only when the last has closed.
- We took any notice as proof that a cooperative close had failed. A replica can raise an alarm about the chain after a pause.
- We switched B off as soon as its HTLC with C had gone, and expected that channel to stay open. On two cores C's last
  revocation was often not saved yet, so the cluster closed the channel when the HTLC in C's older commitment expired.
  All the money arrived. The example now waits for that revocation.
