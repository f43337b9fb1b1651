# A Core Lightning node beside a cluster that is behind

## The problem

A node on an old database [could not start](bugs/cln-cannot-start-beside-a-cluster-that-is-behind.md) once its cluster was proven behind, so even its wallet was out of reach.

## What it may do with an unguarded channel

| option | what came of it |
| --- | --- |
| Go on, and sign what the host's folder does not show to be revoked, as after `recover` | The first plan. The model refutes it (`SignNothing`, `RevokeNothing`): an old folder looks like the newest, and every standby has one. A start that was refused would have come to lose a whole channel. |
| Sign once the peer has agreed with the database | Not built. A peer can go along with an old state, and with the next, which is revoked too. |
| Go on, but sign no close | Not built. The node could enforce no HTLC, so each forward and payment would need a refusal of its own. It could still revoke what it had published before the restore. |
| Sign and revoke nothing, and ask every peer to close | Chosen. It is the rule of a guarded channel that is lost, and no peer's message reaches `channeld`. |

The price is a forced close of channels that may have been current. So it takes an option of its own, which is refused unless three replicas say that they are behind. Falling back to it by itself would have closed channels that a plain `recover` promises to keep.

## Where the order is kept

Once the node has failed its channels, its database passes the comparison with the journal. A start that had forgotten the order would then sign. So the folder keeps it for a database that is restored again, and the database for a new folder.
A plain `recover` beside a cluster that serves ends it, under [the limits](../docs/cln.md#limits) of any recovery. That is the only way to force a close on a peer that never returns.

## What it does not cover

- A database and a folder that are restored once more, together, know of no order.
- On 26.06, [a peer may miss the request](bugs/cln-26-06-loses-the-request-to-close.md) once an HTLC is overdue.
- A cluster that is lost, and not proven behind, does not admit the option. Nothing tells it from an outage.
- A host with a new folder and no `gossip_store` needs the order again, even if its database has it: the announcements come before the database can be read.

## What a second reader found

Run on a real 26.12.1 with HTLCs that were settled since the backup, overdue or still pending, on a host marked as a standby, and with the replicas stopped. No run published a commitment of the node's. Two faults showed.

- A host with neither the folder nor `gossip_store` hung at its start, since it looked a guarded channel's key up in a cluster that never answers. The stock signer now signs every announcement there. A guarded channel's is false, and only the node's own `gossipd` sees it.
- A `close` failed the channel in the node, and on 26.06 its peer then never closed. `close` is now refused, since it could publish nothing anyway.
