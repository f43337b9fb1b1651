# The model check, and whether one checker is safe

## Problem

Having one replica check signatures while all five flush puts unchecked, possibly invalid tails on disks. It also adds receipts, attempt counters and answers that strip a tail. None of that had more than a paper argument, and the product ran with five checkers until the model passed.

## Options

| option | outcome |
| --- | --- |
| Search the real state machines | Not built. A state would hold signatures, timers, request ids and queues, and the replicas' numbers would be inside every vector and share, which defeats symmetry. |
| stateright with a set of messages | Not built, so not measured. Five replicas' messages in flight looked like the largest part of the state. |
| A search of our own with no messages | Chosen. Any request may arrive at any time, and "this answer is counted" is a bit inside the replica that gave it. Sorting the five replicas then removes all symmetry. About 1 million states a second on eight cores. |

A mirror can drift from the code, so a test compares the model's acceptor with the real replica: 180 states, 23 requests each. They agreed on the first run.

Vectors name replicas, which would break the sorting. The model names restarts instead: a vector is the set of restarts heard of. A new incarnation may rank below one that an old disk has forgotten, as the random half allows.

## Making rejoins fit

The first guess was that three restarts would fit in a unit test. They did not finish in 20 s.

| change | 2 restarts | 3 restarts | 2 restarts and a freeze |
| --- | --- | --- | --- |
| Every answer under every vector | 1,448,235 | not finished | not run |
| Skip deliveries that only raise a promise or a vector, and a lone writer's first read (9b01621) | 206,224 | 77,106,136 | not finished in 130 s |
| Also drop states with a poll that can never get three answers | not run at the same bounds | 24,750,383 | 4,455,429, with lost disks only |

Each cut removes only states that can do less than one that is kept. As a check on the last, it stays on for the 18 dropped rules that it does not rely on, and all are still caught.

One draft let a rejoining replica learn a peer's vector when the peer answered. The real one learns it when the answer arrives, and can answer others under the older vector meanwhile. The draft would have hidden those runs.

## Results

No property was broken in any search. The bounds are [below](#the-searches-for-050). Times are for six cores of a busy 32-core Xeon, so they are rough. Peak memory was 15 GiB.

| focus | states | depth | seconds |
| --- | --- | --- | --- |
| writers | 34,281,910 | 39 | 65 |
| one-checker | 47,035,214 | 36 | 60 |
| retries | 40,135,397 | 33 | 57 |
| freezes | 25,470,086 | 32 | 44 |
| rejoins | 24,750,383 | 23 | 36 |
| late-fetches | 29,863,369 | 22 | 40 |
| rejoin-and-writers | 136,643,481 | 36 | 243 |
| rejoin-and-freezes | 202,497,753 | 26 | 374 |
| rejoin-and-rival-freezes | 75,510,938 | 26 | 102 |
| mixed | 48,883,624 | 31 | 56 |

Two searches that start before the opening [came later](closing.md), with two more rules.

All 28 dropped rules are caught, in 5 to 18 steps. Five belong to the single checker. The least obvious is the order of attempts: without it, a late copy of a refused update overwrites the valid one that replaced it, and stripping the invalid tail then hides a saved update.

## What reading the code found

The search found no bug. Reading `crates/quorum` closely enough to mirror it found three flaws, none of which could lose funds.

- After meeting one seal, a writer could read again and propose a second valid update for the same epoch and `seq`, while three shares of the first existed. The model keeps this behaviour under `retries`, and shows it safe as long as the writer never opens what it gave up. The writer now refuses the channel instead.
- A replica merged the vector of any message, so an operator's certificate was enough to make all five doubt themselves. Operators' vectors are now ignored.
- A replica that slept between finding a reason to close and its turn to freeze acted on the old reason. The reason now expires.

## The searches for 0.5.0

No one search holds everything, so each has a focus. Bounds count over a whole run, and all writers and freezes run at once. The two searches of openings start with no state, so their update is the opening and a freeze may leave a tombstone. A look is one that settles a tail, and a read one that a writer shows its node. Only a search with such a read has vetoes. In the model of a channel, a restart has no witness and an empty or old disk, or, for as many as the brackets say, a good one.

| model | focus | bounds | states |
| --- | --- | --- | --- |
| a channel | `writers` | 3 updates, 3 writers × 3 proposals, 3 stale copies | 34,281,910 |
| | `one-checker` | 2 updates, 2 writers × 3 proposals, 2 invalid, 1 freeze, 1 stale copy | 47,035,214 |
| | `retries` | 3 updates, 1 writer × 4 proposals, 2 invalid, 1 freeze, 2 stale copies, 1 retry | 40,135,397 |
| | `freezes` | 2 updates, 1 writer × 2 proposals, 3 freezes, 1 stale copy | 25,470,086 |
| | `openings` | 1 update, 2 writers × 1 proposal, 1 invalid, 2 freezes, 2 stale copies | 143,330,547 |
| | `looks` | 1 update, 2 writers × 2 proposals, 1 invalid, 1 freeze, 2 stale copies, 1 look, 1 retry | not counted |
| | `reads` | 2 updates, 2 writers × 2 proposals, 1 freeze, 1 stale copy, 1 read | 23,644,498 |
| | `reads-and-writers` | 1 update, 3 writers × 1 proposal, 1 invalid, 1 stale copy, 1 read | 2,111,617 |
| | `rejoins` | 1 update, 1 writer × 1 proposal, 3 restarts (3 good) | 24,750,383 |
| | `late-fetches` | 1 update, 1 writer × 2 proposals, 1 invalid, 2 restarts (1 good), 1 stale copy, 1 late fetch | 29,863,369 |
| | `rejoin-and-writers` | 2 updates, 2 writers × 2 proposals, 2 restarts (1 good) | 136,643,481 |
| | `rejoin-and-freezes` | 1 update, 1 writer × 1 proposal, 1 freeze, 2 restarts (1 good), 1 stale copy | 202,497,753 |
| | `rejoin-and-rival-freezes` | 1 update, 1 writer × 1 proposal, 2 freezes, 1 restart (1 good), 1 stale copy | 75,510,938 |
| | `rejoin-and-openings` | 1 update, 1 writer × 1 proposal, 2 freezes, 1 restart, 1 stale copy | 24,374,927 |
| | `rejoin-and-looks` | 1 update, 2 writers × 1 proposal, 1 restart (1 good), 2 stale copies, 1 look | 49,226,437 |
| | `mixed` | 1 update, 2 writers × 1 proposal, 1 invalid, 1 freeze, 1 restart (1 good) | 48,883,624 |
| [exclusion](#exclusion) | `exclusion` | 1 retirement, 3 restarts | 5,270,285 |
| | `slow-exclusion` | 1 retirement, 2 restarts, 2 slow | 33,926,329 |
| | `rival-exclusions` | 2 retirements, 2 restarts | 10,977,952 |
| [disks](#past-the-fault-model) | `births` | 1 update, 1 lost store rebuilt, 1 bootstrap by mistake | 430,925,336 |
| | `returning-disks` | 1 update, 2 lost stores rebuilt, 1 rollback | 124,203,193 |
| | `replacements` | 1 update, 1 lost store rebuilt, 3 rollbacks | 10,358,728 |
| [a value](#values) | in the tests | 2 writers, 1 lost disk | 741,830 |

The two searches of reads, `freezes`, `rejoins` and `rejoin-and-looks` have been run on the present model. The other counts are from release 0.3.0, and the rules that are newer do not come up in those searches. `looks` has not been run to its end since looks began to count earlier acceptances.

States are counted after merging those that differ only in the replicas' numbers. They are told apart by a 64-bit hash, so the largest search has about one chance in 200 of mistaking one state for another. At 0.3.0 the searches of a channel took about half an hour on six cores, in 16 GiB.

### Exclusion

Three searches cut the channel down to one vote, which three replicas give one at a time, and check `SavedNeverLost`. Any replica may [exclude](../docs/protocol.md#absent-replicas) any other at any time.
A restart has a good disk or an empty one. A slow rejoin or exclusion gets its pages one at a time, and the others take one step.

### Past the fault model

Three more searches use a coarser model, in which a round is one step. Disks are wiped, unplugged and plugged in again without limit, with one spare for
each machine, any replica may be excluded, and the node takes any birth for its own. The property is that no three trusted replicas would freeze at a state that their keys have revoked.
The operator may give `replace` for any store that is known to be lost. There are two assumptions, made only in runs with a rollback: no disk is silently old, as [a whole image](../docs/promises.md#what-no-design-can-fix) is, between a `replace` and the end of that store's rejoin,
and three are not silently old at once. [Restores](#restores) have a model of their own.

`births` takes 11 minutes on eight cores, and `returning-disks` 13 on four, and `replacements` one on three.

### The durable witness

A search of its own has one update and one freeze. Any number of stores are restored, moved to new machines or put back, machines lose power before their witness is flushed, and up to two are rolled back whole. The operator gives every `replace` that is asked for.
In its 43,686 states nothing revoked is signed, and the real disks can always resume. With `trust_after_reboot` it has 12,378. Dropping any of its nine rules or three assumptions breaks one of the two properties.

### Bad blocks

Another search has two records, and any number of stores that lose one to a bad block, lose their log, are emptied or are restored. In its 4,154 states no saved update is lost,
and the cluster resumes unless three stores have lost the same record. One of those fails without any of its eight rules (`--test damage`).

### Restores

Another model has one channel that saves some updates after a backup. Three to five machines are then restored from images, and save as many others. The tests allow one on each side, and two have been searched too.
The stores [trip](../docs/protocol.md#proof-of-being-behind) one at a time, and the real disks return in any order. No real disk then counts as lost, and no three replicas would sign a commitment that either history revoked. That fails without any one of seven rules.

A third has a sound cluster, and a client that sends any update, veto or receipt to any replica, while disks are emptied and rejoin. No proof of that client's trips the cluster, unless one of five rules is dropped.

A fourth has one replica, and a node that shows it true proofs and vain ones, for which it only lags. A true proof stops the replica's votes on that node's freezes. It stops those on every node's too,
unless the node has just been wrong and the replica has not just rejoined. In that case no proof holds up another node until the store trips. That fails without any one of seven rules.

### Nodes

Another model shuts out one node's writer by a takeover or a removal, while a second node takes over, a disk is lost and a replica is excluded. The old writer's last update is a tail, which the new one may veto.
In 1.6 million states the old writer then saves and closes nothing, neither node disturbs the other, no saved tail is lost and no vetoed one returns. One of those fails without any of eight rules (`--test nodes`).

### Values

A model of its own, which the crate's tests run, has one [value](../docs/protocol.md#values). An old writer's put races a new writer's read and write-back,
while one replica loses its disk and rejoins in two pages. In none of its states is a saved put lost, or missed by the read. That happens as soon as any
of six rules is dropped. The search with two lost disks did not end in ten minutes on four threads, so only the simulator covers that, and the order of several puts.

### An LDK node

Two small models say what [an LDK node](../docs/ldk.md#the-store) may do before a commit is saved (`--test ldk`). In one, a freeze and a standby race a dead node's commit and step, and neither adopts a step that the store lacks.
In the other, the node is killed at any point of a revocation, and nothing that it has done rests on a commitment that would go unpunished. Each fails without any one of its rules.

### Moves

A model of [moves](../docs/protocol.md#moves) has up to four processes in a slot. In two scenes a hostile map drains replicas and starts rival successors at any time, while any two hosts fall silent and wake. In a third, an honest placer meets outages, a blackout and two bad disks.
No saved update is lost, no earlier process wins its slot back, and the map leaves three trusted replicas, or four if nothing fails. Dropping any of its 21 rules breaks a property (`--test moves`).
It assumes that a running replica passes on what it has accepted before a vote lapses.
