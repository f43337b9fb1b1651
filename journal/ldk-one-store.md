# An LDK node keeps its store in the cluster

## The problem

A guarded node could keep a store of its own. Its persister, its chain listener and its event handler were then the node's, so the guard could not hold an event back or tell which update was durable. That left [a lost payment](bugs/ldk-exit-at-a-claim.md) with no possible fix, and a second path through claims, fundings, durability and the start. Such a node was also slower, had no failover, and closed every channel with its disk.

## Options

| option | verdict |
| --- | --- |
| Wrap the node's persister and event handler | It changes every such node's code, and keeps both paths. |
| Delete adopted channels too, so that the cluster holds every key | It would delete some 1,300 lines more. But a store with such a channel could not be opened, and leaving them to stock LDK lets a replaced node publish a revoked commitment. |
| **Delete the mode, and have its users call `move_in` once** | Chosen. |

A store that has just moved in may be a backup, so every check of its age stays. A node that forgets the move finds an empty store beside its channels. That was `Behind`, whose advice closes them all, and is now `NotMovedIn`.

## The scenes

A scene of a backup now reads the store out, empties the cluster's values, and moves the copy in, which is what such a user does. Of some 60 scenes on the own store, five had a twin on the cluster's or tested deleted code.

Three things did not carry over as I had guessed.

- With the own store a scene chose when a write completed. On the cluster's, a step follows its commit at once, so a peer's early revocation was no longer early. Those scenes cut the node off and complete the write by hand.
- A channel that borrows another's funding never reaches the cluster, since LDK saves no monitor for it.
- `cooperative-outage` failed. A shutdown that waited for its commit counted as stalled only after 10 s, and that scene ticks every 1.6 s. A commit now counts as stuck once it has met an outage. A flag for "no majority now" still failed 1 run of 6, so it is the time of the last report that counts.
