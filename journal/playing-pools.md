# Playing traces on a pool

**The problem.** `replay` made its faults on five processes that it had started itself, and both checkers knew five fixed replicas. In a pool an agent owns the processes, starts a dead one again within half a second, and the five change over time. The product has no test hooks.

## Keeping a killed replica down

| option | verdict |
| --- | --- |
| Kill it again whenever it appears. | No. It runs for some milliseconds, and may touch a store that is being wiped. |
| Pause the agent too. | No. The host then looks dead, and its other replicas get repaired. |
| Give the agent a launcher as the replicas' `command`. | **Built.** A few lines of `sh` wait on a pipe for the player's leave. The same step gives each process its own RPC user, so the chain's record names it. |

## Partitions

A cluster's rig gives each caller its own proxy addresses. That fails in a pool, where replicas pass addresses on. Network namespaces need privileges that CI may lack. So each replica has one proxy, and the player finds the caller's socket in `/proc`. That reading is slow, so it is made for all new connections at once, and only a cut waits for it. The price is that the player's own operator counts as `"client"`, so moves are watched on the metrics ports.

## Judging

Both checkers retell a pool's faults for each cell as faults of five replicas, and a move as a kill, a wipe and a start. Every older check then applies unchanged. Each process also gets a timeline in which it reaches nobody while the slot is another's, so a superseded process that broadcasts breaks the promise about minorities.

**A wrong guess.** The check for an early repair counts the delay from the last `control_on`. The second random trace broke it: the placer had rightly given a host up after 10.7 s of silence, recorded the move, and was killed 0.15 s later, before the agent had read it. Excusing that in the check was wrong: the trace format says that the delay starts again. Agents now [wait for the placer to look again](bugs/repair-outlasts-a-control-outage.md).

**The least fee changed.** It was what someone who knew every future rate would pay. It is now the earliest blocks with room, as the trace format says. Under rising fees the two differ by 1 sat for each close. Under falling fees the new figure is higher.
