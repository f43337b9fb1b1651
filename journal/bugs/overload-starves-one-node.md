# With far too little CPU, one of many nodes can wait ten seconds while the others are served

- State: seen
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: none yet for what is left. It takes 600 nodes, with the replicas and the player on two busy cores

**How it showed.** One node saved nothing for 98 s, and another for 57 s. Nothing was lost. With 4.5 cores the longest gap was 4.6 s.

**Cause.** Tokio gives tasks that another thread has woken one turn in 31. Each connection is woken that way every 5 s, and so is each handshake. On a busy reading thread they wait past the 2 s after which the node hangs up.

Repeats, pings and windows were also limited only for each writer, so a thousand writers tripled the work.

**Mended so far.** The look at the certificate files has a task of its own, and writers go by the queue that each answer reports. See [the crowd's queue](../crowd-queue.md).

**What is left.** With 600 nodes on two crowded cores, single nodes saved nothing for 8 to 10 s, after a surge, a heal and a resume. Before the mend, the same scene had gaps of 21 to 56 s, a median wait of 92 s and a freeze of 66 s. With 200 nodes it now keeps every promise.
The cause is not traced. A writer believes no queue over 1 s, and a replica refuses a job after 2 s, so one update from each node may be more than both allow.
