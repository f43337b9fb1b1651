# One outcome for each freeze, and true answers about it

None of these could sign a revoked state. One could lose a penalty, and the rest could tell somebody a thing that a
covered fault then made false.

## A freeze that finds no state

An opening reaches two replicas and is never saved. One freeze seals the other three, finds no state, and wrote a
tombstone on its own word. A rival that heard from a holder of the opening got a certificate for it. A million
seeds had shown this once, and the check was then loosened to allow it. With the check put back, 2 of 20,000
seeds failed, and the model finds it in 10 steps.

| option | outcome |
| --- | --- |
| Never decide on no state, and try again | The first version. If the only copy of the opening is lost, the freeze is tried for ever. |
| Send the opening with the seal, so that three seals always hold a state | Not built. As a tail it can lose to an unchecked one with a higher stamp, which is then dropped, so it needs a field and a merge rule of its own. |
| Make "no state" a choice like any other | Chosen. It is plain Paxos with one more value. It adds a byte to a choice, and a round to a case that 13 of 5,000 seeds meet. |

The model needed almost nothing: its update 0, which every replica starts with, already went through the vote,
so it can stand for no state. Only the tombstone is new, since it forgets what it accepted. If a tombstone
votes, two freezes differ again in 14 steps.

| search | states | seconds, on six busy cores |
| --- | --- | --- |
| `openings` | 143,330,547 | 347 |
| `rejoin-and-openings` | 24,374,927 | 21 |

The change had a trap. A seal can be answered with the tombstone of a channel that was pruned meanwhile, and that
view holds no state either. A freeze now stops there, and does not propose "no state" against a certificate.

## What reading then found

The first bug had a shape: a final answer on one replica's word. Going through every other answer for that shape
found five more. Each was shown by a failing test before it was fixed. The simulator had passed them all, since it
asked only that *some* replica was sealed, and never looked at intents, deadlines or events.

| wrong answer | fix |
| --- | --- |
| An update was answered *closing* because one replica was sealed and two were silent. If that disk was then lost, nobody ever closed the channel, and the node had been told to stop using it. | Only a replica with the certificate or the tombstone says so. One that is merely sealed has the writer ask again. |
| A forced close of a channel that was frozen for a cooperative one was confirmed once the replica's own record had a certificate and the new intent. The certificate was the old one, so one disk held the order. | An order is confirmed only after three replicas have flushed a seal sent on its account. |
| A replica that had just started counted a deadline from height 0. That is long past, so a cooperative close became a forced one. After a blackout all five are at 0 until a Bitcoin node is up. | The deadline is set when the look ends, from heights that a majority has just reported. A cooperative close waits for a height. |
| A replica that had been away reported a cheat as an honest close, for want of the revocation. | That event waits for a majority's view. |
| It reported our own commitment as a cheat, when it lacked that state and the counterparty had revoked the same number. | A revoked number counts only if an output matches too. |

Options that were weighed and not built:

- *Closing* from three sealed answers. A replica that has already accepted the update is not asked again, so the
  writer might never hear of a third seal.
- The intent inside the choice, so that a certificate proves it. A certificate is attached to any choice of the same
  state, whatever its ballot, so it would prove the wrong intent. Sealing again under the ballot that is already
  promised needs no format change and outbids nobody.
- The height on disk. It misses a replaced machine, and a height from the wrong chain would stay for good.

The price is that an update which races a close waits for the certificate, and an order for a frozen channel needs
a majority.

## Pruning on a doubted look

Claims on a confirmed commitment may rest on any three replicas, because old data leaves a claim "incomplete, never
harmful". Pruning used the same look, and pruning is harmful. Suppose that three replicas hold a revocation, two of
them are away and the third has lost its disk. The cheat then looks like an honest close. After 100 blocks it was
pruned, and the tombstone erased the revocation from the two when they returned, though the cheater's delay had not
run out. The channel had to be sealed before the outage, or the seal would have waited for trust.

Pruning now needs three trusted replicas. The simulator could not find this, since it mines that deep only after all
five are back.

## Suspicions that came to nothing

- A block or a reorg between two calls of one chain task. A test now puts each before every call up to the
  broadcast, with one replica on the chain. All passed at once.
- A repeated order to close. TLS repeats nothing, and a writer that has asked one replica twice takes no refusal
  from it.

## A second lost at a client's restart

A full-size `close-races` run on a busy machine froze 4,998 channels within 58 ms, and two in 1,010 ms. Both were
ordered as the client restarted. I suspected the new rules. But a new client is connected once three links are up,
what it sends on another is dropped, and only updates and facts were sent again when that link came up. An order
waited out its 1 s timeout. Orders and key requests now go out again too.
