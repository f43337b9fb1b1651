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

No property was broken in any search. The bounds are in [the models' README](../testing/model/README.md#searches). Times are for six cores of a busy 32-core Xeon, so they are rough. Peak memory was 15 GiB.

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

## What catches each dropped rule

Rules can be dropped only in the model. `--help` describes each.

| first property broken | without |
| --- | --- |
| `NeverRevoked` | `seal-stops-updates`, `copy-keeps-seal`, `three-seals`, `choose-tail`, `look-heeds-seal`, `rejoin-keeps-seal`, `born-once`, `births-apart`, `keys-of-birth`, `only-founders-are-whole`, `stop-at-three-lost`, `expose-replaced-disk`, `replace-first`, `replace-one-store`, `right-replace`, `no-three-rollbacks`, `lost-store-asks-three`, `recall-needs-certificate` |
| `OneFrozenState` | `choose-accepted`, `refuse-lower-ballot`, `three-votes`, `vote-on-no-state`, `tombstone-never-votes` |
| `NoUncheckedSecret` | `check-before-release`, `check-before-copying` |
| `NoInvalidFreeze` | `check-before-showing` |
| `NamedStateIsFound` | `name-only-saved` |
| `OneUpdatePerSeq` | `settle-by-digest` |
| `ReadStaysTrue` | `outrank-unseen-tails`, `confirm-tip`, `three-vetoes`, `veto-as-an-update` |
| `SavedNeverLost` | `flush-before-answer`, `three-shares`, `three-reads`, `refuse-lower-epoch`, `read-raises-promise`, `adopt-tail`, `restamp`, `order-attempts`, `copy-only-higher`, `three-acceptances`, `look-heeds-promise`, `keep-until-saved`, `doubt-unproven-disk`, `identical-vectors`, `unique-incarnation`, `larger-rejoin-quorum`, `rejoin-keeps-promise`, `fetch-from-same-life`, `two-bad-disks`, `exclude-after-copying`, `exclude-from-trusted`, `exclude-while-retired`, `two-excluders`, `both-exclude`, `doubted-excludes-nobody`, `readmit-first`, `readmit-by-quorum`, `only-trusted-save-facts` |
