# A pool's work progresses or says why it waits

## The problem

Testers stopped a cell's repairs in seven ways, and four commands reported work that had not happened. Two mistakes lay behind most of them.
What was unknown passed for known: an unheard host for silent, an unjudged one for up, an unreadable program for current. And work was kept until something listed had gone wrong with it.

## What was chosen

| rule | in place of | why |
| --- | --- | --- |
| A new placer keeps the last map until it has heard the hosts | A third state for hosts | Every reader of the map would have had to handle it. Repairs are still withdrawn at once, since agents believe them after 10 s |
| The placer gives up a move that has not begun in 30 s | The agent counts each way in which a successor can fail | A hung agent counts nothing, and no agent can let another slot go first |
| Restarts are planned anew in each turn, after the moves | A list of reasons to drop one | The list had missed a pause and a drain |
| `pool upgrade` grants one restart at a time | It takes its leave back when it ends | That would not hold after SIGKILL |
| A replica is spare if no peer serves worse than it does, and three are trusted | Restart any unready replica | A full replica is unready, and may be the third voter |

## What failed

The guess that the placer's rule alone would drain [two failed replicas](bugs/two-failed-replicas-stay.md) was wrong. Its test in simulated time passed, and the scene on real processes did not: such replicas still run, so the voters refuse.
That, [a hung host](bugs/hung-host-is-never-replaced.md) and [a successor with no room](bugs/move-to-a-full-disk.md) needed the voters to follow [the same rule](moves.md#which-slot-may-go).
