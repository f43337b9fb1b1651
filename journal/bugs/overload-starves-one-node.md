# On a cluster with far too little CPU, one of many nodes can wait over a minute while the others are served

- State: seen
- Harm: stops
- Found by: [the last check](../last-check.md)
- Test: none in CI. `overload_of_100_nodes` in `scripts/check-promises` shows it within a minute, if the five replicas are confined to two cores

**How it showed.** 100 nodes surged to 20,000 updates a second, while other work left the five replicas 2.8 cores. They saved about 1,400 a second. One node saved nothing for 98 s and another for 57 s, and over half waited more than 5 s. Nothing was lost, and closes and penalties were in time. With 4.5 cores and five times that surge, the longest such gap was 4.6 s. In another run on three cores, an order to close took 73 s to freeze its channel, and one of 500 closes was late, at 8 blocks.

**Cause.** The node loses its links, and cannot make new ones. Tokio gives tasks that another thread has woken one turn in 31, and their sockets wake nothing meanwhile. Each connection is woken that way every 5 s, after a look at the certificate files, and so is each handshake. On a replica's busy reading thread they wait for more than the 2 s after which the node hangs up.

**Tried.** Giving those tasks every second turn keeps most links, but then the cluster saves far less, so that was not kept. [The journal](../sharing-time.md#a-starved-node) has the runs, the wrong guesses and what to try next.
