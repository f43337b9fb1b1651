# With far too little CPU, one of many nodes can wait ten seconds while the others are served

- State: seen
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: `overload::a_round_of_the_nodes_that_takes_seconds_brings_few_repeats` and `a_writers_handshake_that_has_begun_outlasts_a_silence`. What is left takes 600 nodes, with the replicas and the player on two cores

**How it showed.** One node saved nothing for 98 s, and another for 57 s. Nothing was lost. With 4.5 cores the longest gap was 4.6 s.

**Cause.** Tokio gives tasks that another thread has woken one turn in 31. Each connection is woken that way every 5 s, and so is each handshake. On a busy reading thread they wait past the 2 s after which the node hangs up.

Repeats, pings and windows were also limited only for each writer, so a thousand writers tripled the work.

**Mended so far.** The look at the certificate files has a task of its own, and writers go by the queue that each answer reports. See [the crowd's queue](../crowd-queue.md).

Three more causes showed when each stalled writer printed what it knew, and all three are mended. See [a round that takes seconds](../crowd-queue.md#a-round-that-takes-seconds).

**What is left.** With 600 nodes and all processes on two cores, the longest gap was 28 and 61 s before, and 12 and 27 s after, on a crowded machine. In the run that was traced, it came only after a heal or a resume, when 1,200 or 1,800 handshakes fall due together and the whole cell saves next to nothing for about 4 s.
Workers then give way to the reading thread at a low priority, and on shared cores they lose to the player too. A writer also cannot see its own reader's lateness, and takes it for a replica's silence.
