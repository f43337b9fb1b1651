# When outages follow each other on a cluster with no CPU to spare, penalties and closes can be many blocks late

- State: seen
- Harm: late penalty
- Found by: [the last check](../last-check.md#the-two-failures)
- Test: none in CI. `acts_of_100_nodes` in `scripts/check-promises` shows it

**How it showed.** Five replicas and 100 nodes shared 11 busy cores, at 3,000 updates a second with blocks 4 s apart. The backlog of the first outage never drained. Of 1,815 cheats, 49 were punished late, in up to 18 blocks. Of 14,078 closes, 10,688 were late, and an order took up to 181 s to freeze its channel. With one node, 2 of 1,668 penalties were late. Every cheat was punished in the end. Alone on 32 cores, the run with 100 nodes had no late penalty, and passed the audit.

**Cause.** Only partly known. [A starved node](overload-starves-one-node.md) may explain the closes, but a penalty needs no node.

One late penalty was traced. Its cheat confirmed about 10 s before a blackout, and was first logged 46 s later, a second before the next blackout. After that restart it took 30 s to be logged again.
A starting replica [reads only the last three blocks](start-finds-cheats-late.md) for cheats, so an older one waits for the look-up of every funding, at low priority. That fits both delays. It does not explain why the cheat was not logged before the first blackout.

**Tried.** Nothing. A start could read back to the last block whose cheats it had answered.
