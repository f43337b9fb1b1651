# The protocol is four crates

## Problem

One crate held the messages, the replica, the writer and part of the policy. Any file could reach any other's private state, the store and the client linked a replica's logic,
and a change to the writer rebuilt everything.

## Options

| option | verdict |
| --- | --- |
| Folders with narrower visibility | Nothing stops a circle, and it is still one unit to compile. |
| New crates behind the old one, which re-exports them | No import changes, but every user still links both sides. |
| **`policy`, `quorum`, `consensus` and `writer`** | Chosen. `quorum` keeps its name and holds only the types, so most imports stayed as they were. |

A script moved the files and rewrote the imports and the mutants. The two sides shared only two constants and one method. The store took one constant from the replica.

The price is that methods which merge records were private to the crate, and are now public in `quorum`.

## The check

Eight seeds print the same events before and after, and 180 more give the same counts of faults and rare paths. Naming a channel by its node was checked in the same way, with six and 180.
That change did cost about 90 bytes for each pruned channel, which a test of memory caught.

## The LDK connector's modules

Of its 48 modules, 34 imported each other in one circle. Most of that was small things in the wrong place: the start's error, a channel's points, the decoding of an old record, and the store's log beside its interface to LDK.
The top level now has no circle. The channel's `ledger` comes first, then `store`, `desk`, the signers, `guard` and `start`. A commit is given the two things that it needs of the desk as functions.

The modules that add both a field and methods to `Desk` are now its children, and still import their parent. Parting each one's state from its methods would have made its fields public and little else.

## Not done

`Request` is still one enum, with one exhaustive match for the roles. `Core` still has its flags, and nothing in the types keeps a share out of an answer that does not wait for the flush.
The checks of forwards stay in `writer`, since they ask the replicas.
