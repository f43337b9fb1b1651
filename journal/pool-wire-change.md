# The placer decides a change of wire version once

## The problem

A new wire version cannot roll, so a cell's five restart together. That was decided in three places: by the command, by the placer, and by each agent's last check.
The first testers to try it under faults [split a cell](bugs/pool-upgrade-splits-a-cell.md), saw [a stopped upgrade happen later](bugs/stopped-pool-upgrade-happens-later.md), and found three ways in which it and a repair held each other up.

## What was chosen

Each cell's entry in the map is `undecided`, `checking` with a round, or `decided` with a version. The placer decides when the order is live, nothing is paused, and each replica that runs, at least three, has passed a check that began in that round. From then on each agent stops every process of the cell that speaks an older version.

| option | what came of it |
| --- | --- |
| Once any replica has stopped, all stop | Not built. A crashed replica returns on the installed program, so one crash would upgrade the cell and lock out its nodes. |
| A passed check expires after some seconds | Not built. The tester's bucket failed 3 s before the order, and a check may take 10. A round needs no clock. |
| The command proves a new bucket | Not built. It has neither the hosts' keys nor their routes. |
| The agent leaves the bucket out of every check | Not built. A cell would change for good to marks that were never tried. It is left out only if the running process uses it already. |
| A wait named for the old wire version | Not built. Agents of 0.7.0 could not read a map that has it, so `pool status` says it instead. |

Three details came from reading the design against etcd's faults.

- **etcd may lose the map.** A cell in which three replicas speak the new version is decided again with no order, since the other two can serve nobody.
- **etcd renews the lease of a dead command's order.** So an order counts only while it is [seen to change](bugs/etcd-revives-a-dead-pools-reports.md), and for at most 4 s after an interrupted command.
- **A command may give up just as the placer decides.** The decision is a transaction that compares the order and the pause. The command withdraws its order, and reads the map afterwards.

## What it costs

A replica that does not answer at the decision is stopped later with no check, and may then not start. It was missing from its cell anyway.
A map that wrongly says `decided` restarts a cell whose agents already run the new release. Before, each agent's check would have passed too.
