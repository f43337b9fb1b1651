# A pool of hosts that repairs itself

## The problem

A cluster was five machines for ever. A dead one waited for an operator, and a million channels need a dozen clusters, which cannot each have five machines.
A control plane mends that, and is a new way to lose everything: one wrong map could empty three stores of every cell.

## The map follows the cells

The plan was the usual one: etcd says where each replica is, and agents obey. Then a restored etcd orders replicas back to where they were, and each such order needs a guard.

As built, the replicas are the record. Each tells its agent which generation of each slot its cell has accepted, and the placer makes the whole map from those reports at every turn.
It reads the old map only for a cell of which no replica speaks, and for the work under way, which it checks again. The map can add a replica to a host and never remove one: a replica ends when it exits as superseded or refused.
So an empty, old or scrambled map needs no code of its own, and etcd needs no backup. Only the operator's orders cannot be made again. Placers remember them, and put them back.

Two things that the map suggests could still hurt, so the agent wants local evidence for each.

| the map says | the agent also needs |
| --- | --- |
| restart it | Its program or files have changed, `--check` passes, and it sees five ready |
| delete that old store | It has been retired for a day by this host's clock, and the slot's holder says over HTTP that five are ready |

## Options that lost

These lost on paper or in a first run, and none was kept as code.

| question | chosen | other |
| --- | --- | --- |
| The etcd client | `etcdrs`, which ships generated code for our tonic | `etcd-client` needs protoc. `etcdv3client` would bring a second, older tonic |
| Finding replicas after an agent's restart | A replica's standard input is a locked file | A file with a process id can name a stranger. A systemd unit for each replica needs a privileged agent |
| The agent's copy of the map | Its folders, one for each generation | A file can be damaged, or disagree with them |
| Two slots never share a Bitcoin node | The node belongs to the slot | With a node for each host and two in a zone, one standby could replace only one of the zone's two slots |
| Spreading | Shortest chains of moves from a heavy host to a light one | Direct moves alone stop early, because a host can take only the cells whose seeds it has. The mutant `spread-without-chains` is that design, and fails to grow from 5 hosts to 15 within the test's bounds |
| Over two hosts silent | The usual wait | Doing nothing leaves three dead hosts unrepaired for ever, though there is room. A wait three times as long was built, and broke what `repair_after_s` says |

## Figures

In simulated time, growing 12 cells from 5 hosts to 15 takes 42 moves, where 40 is the least. Seeds are handed out one host at a time, without knowing that more will come.
Each seed of a new pool of 15 is on 8 hosts. In a pool that grew, the first five have them all.

The placer passed 1,000 seeded histories of faults, orders and scrambled maps, and the tests catch all 21 of its mutants.

One run of a debug build on a very busy machine, with 15 hosts and 12 empty cells: it was serving in 10 s, and a host of four replicas drained in 7 s.
At rest each agent took 1.4% of a core, the placer 0.8% and etcd 9%.

## What was wrong at first

- A replica counted as ready if any peer said so. Two hosts that die together vouch for each other until their reports age, which a seeded history found. Now most of its peers must.
- A refused successor was removed with its witnesses. After a blackout with a disk not mounted, that successor is the real replica on an empty folder, and its cell then waited for an operator. A replica that finds witnesses is now kept.
- `pool renew` gave one standby to a zone from which both slots had to leave, so a drain needed a second renewal.
- A host with a dead disk has a live agent, and was never repaired. Such an agent now says nothing.
- A replica that sleeps while all four peers leave for new hosts can be told by nobody. The agent restarts it once with the newer candidates. The first test of that passed without the cure, because another member was still asking at the old address.
- `pool status` called a cell short of a majority in the moment after a successor was accepted. It now looks again.

## The first run at full size

`traces/pool.scenario` ran once on a quiet 32-core machine. Opening a million channels took 390 s on about 26 cores, so a limit of 480 s cut the run off after 60 of its 240 s, with no verdict.
While the pool grew from 5 hosts, four samples of 5 s had a p99 of 10, 29, 9 and 99 ms, and a longest wait of 111 ms.

## When a replica may move

A replica moves or restarts only if its cell is no weaker without it. A ready one needs four ready peers, one that only votes needs four trusted ones, and one that does neither needs three. Beside a lost store, only a lost store moves. Spreading moves only ready replicas, and stops when a zone's hosts are within one of each other.

A move gives way to another slot or standby if its successor has no room, or neither copies nor is accepted for 30 s. The wait for a repair starts again when the host's zone or the control plane returns. Once a replica of its host has been trusted, an agent stays that host under any other's bundle, and reports a fault.
