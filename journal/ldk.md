# A signer for LDK that survives the node's crashes

The manual is [docs/ldk.md](../docs/ldk.md). Everything here was checked against `lightning` 0.2.9.

## LDK shows some things only once

LDK calls `validate_holder_commitment` and `validate_counterparty_revocation`, needs the answer at once, and then persists.
So a crash leaves two cases. With the cluster ahead, the peer sends the commitment again and nothing is lost. With LDK
ahead, it asks for a secret whose replacement the cluster never saw, and never shows that commitment again.

| option | verdict |
| --- | --- |
| Block in `validate_*` until the cluster has saved | Every message of every peer would wait on the network. Not built. |
| Delay the monitor's write until the cluster has saved | The manager is written on its own, with the pending monitor updates inside, so the gap stays. Not built. |
| Read both back from the monitor at the start | They are private. It would take force-closing a copy of the monitor under a spying signer. Not built. |
| **An outbox in the node's own store** | One more local write for each of the two calls, beside the cluster's round trip. |

We took each safeguard out in turn, to see that the example notices.

| taken out | the example, with 200 payments |
| --- | --- |
| sending the outbox's commitment at the start | payments stick after 66, at a restart under faults |
| sending its revocation at the start | the cluster never gets the last revocation, after a crash with the node ahead |
| handing over preimages | the cluster does not collect the HTLC while B is off |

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
