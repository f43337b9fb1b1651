# Moving a replica

## The problem

One new IP address took 15 edited files and six restarts, and [`status --wait` failed throughout](bugs/address-change-fails-the-gate.md). A pool has to do the same with no operator, on the word of a map that may be wrong.
An empty store already rejoins safely from three trusted peers. What was missing was a way to shut out the process that it replaces: on 0.4.0 [a paused one won its place back](bugs/given-up-replica-wins-its-slot-back.md).

## Who accepts a generation

The first design had one peer accept a generation if it did not hear the incumbent and saw three other slots trusted. A draining replica was to stop when it saw four others ready, and start again if its successor was refused.
Each row is a search of `testing/model/src/moves.rs`, and the losing ones remain there as dropped rules.

| design | what the model showed |
| --- | --- |
| One peer accepts on its own view (`ThreeVotes` dropped) | Views are stale, so several successors are accepted at once, with no fault at all. |
| A draining replica stops on its own view (`DrainKeepsServing`) | Several see four ready, and stop together. |
| Three peers vote, each for one successor at a time | Sound with no fault. With two pauses, a peer accepts a drain and falls silent, the incumbent votes two others out, and three slots are empty. The commit is "Move replicas, and fence the ones that they replace". |
| The incumbent alone counts a drain's votes | Three slots are still emptied, by two pauses beside one rebuild. The commit is "Let only the incumbent end its drain". |
| **And no vote beside a lost store** | Every property holds, in 6,841, 339,873 and 3,982,302 states. Each of the 21 rules is needed. |

I took the third row for sound, and then the fourth. The model needed 16 and 18 steps to break them.

Three smaller rules came from asking what a map can write. A claim is not passed on, or a refused successor's generation would evict the incumbent. A generation belongs to one address, since rival placers pick the same number.
And it may rise by 1,000 at most, or one map could use up the slot. Exactly one would have made a placer reuse the numbers of refused successors.

A vote is a lease and not a stored promise. A stored one needs a second protocol to call a move off, and until then blocks every other move. The price is that an acceptance can lie hidden in a peer that falls silent within milliseconds of it.
The model covers two silent hosts. With more, three slots might be emptied at once. That would stop the cell until the operator admits an old store, and lose nothing, since old stores are kept.
The hostile scenes have no update or bad disk, and the scene that has both has an honest placer. The simulator mixes a hostile map with updates and blackouts.

## Which slot may go

The voters first knew two cases, a silent replica and a drain beside four ready ones, and the placer had a rule of its own. Replicas that ran and could not vote fell between them, and so stayed.
Now all ask one function, over four levels: ready, trusted, idle and lost. A slot may go if three are trusted and no peer is below it. Both old cases are instances, as is "no vote beside a lost store".
The placer's three levels would not do for the voters: with lost and idle as one, a hung replica is drained beside a lost store (`NoWeaker` in the model).

## Copying before the votes

| choice | instead of | why |
| --- | --- | --- |
| The successor runs the ordinary catch-up, over a connection that only reads | A rejoin before the votes | A rejoin takes a life and disowns the incumbent, which is the very step that has to wait |
| Its peers give it a client's address | The slot's | Nothing that it says can then pass for the holder's. The price was a flag, since values are named differently for a client |
| Its store stays lost, and is doubted anew at the acceptance | Counting the copy as whole | The model loses an update that way. So [a short window](bugs/zone-reboot-as-a-move-ends-needs-the-operator.md) remains |
| The voters ask for the copy, and only in a drain | Every successor copies first | A repair must not wait for a catch-up that a heavy load may never let end |
| Peers lend only while the incumbent drains | Lending to any successor | A wrong map would copy whole stores again and again |
| Its chain watcher waits for the acceptance | Letting it run on the copy | It would spend the same fee coins as the incumbent |

A debug build moved five replicas of 90 MB of values and 205 channels in turn, under a few hundred updates a second and a load average of 200. From acceptance to trust took 0.6 to 0.8 s, where four moves of the earlier build took 3.3 to 3.9 s.

At first peers answered only the requests that copy. A successor then took the two that it did not follow for dead, and under load could be left with one for good. Five drains at once stalled in 4 of 10 runs, and the simulator had not seen it. Peers now answer its pings.

## Other choices

| choice | instead of | why |
| --- | --- | --- |
| The roster is a small file, written in the background | A record in the log | Clients need the same file. It only drops messages, so losing it is safe, and any peer tells it again. |
| Generations are checked at connection | In every message | An update costs nothing more. |
| Each entry has a keyed hash | Believing clients | Any one of a thousand nodes could otherwise shut all five replicas out. |
| Peers call a successor back before voting | Taking its word | With `listen = "0.0.0.0:..."`, a mistyped address would replace a working replica by one that nobody reaches. |
| A file asks for a drain | A signal | It outlasts restarts, can be withdrawn, and cannot kill a process that is still starting. |

## What was seen

All of this is from debug builds on 32 cores with a load average of 75 to 100, in single runs. `quorumwatch replay --cluster` played 20,000 channels of 20 nodes for 30 s, and found no promise broken in any run.
In the runs with moves, three replicas were drained, and two were paused, replaced and woken.

| | updates saved | p99 | slowest | a drain; a repair, until five were ready |
| --- | --- | --- | --- | --- |
| 600 a second, stores in memory, no move | 17,815 | 12 ms | 43 ms | |
| the same, with five moves | 17,815 | 15 ms | 77 ms | 1.7 to 1.9 s; 4.0 to 4.1 s |
| 3,000 a second, on a shared disk, no move | 89,871 | 1,298 ms | 2,564 ms | |
| the same, with five moves, of which three ended under load | 89,871 | 2,637 ms | 4,358 ms | 6 to 14 s under load |

The last two rows are overload, so the bound of 250 ms at 3,000 updates a second is not shown here.

The simulator's first 2,100 seeds had two waits of over 250 ms. In both, the writer had asked the old process for a point, and the successor then answered pings in its place at once, so the slot never looked slow.
The real client asks again on each new connection, and the simulated shell had left that call out. With it, the same seeds pass under the same bound.
