# An idle replica

## The problem

An idle replica of 40,000 channels woke over 600 times a second. That was over a third of the replicas' CPU under an LDK fleet, and a pool has 60 replicas on a machine.
Its tick of 5 ms and the watcher's of 20 ms made 250 of the wake-ups. Packets made most of the rest: pings, requests for changes, heartbeats and stances each had a timer of their own.
The condition was that no failure be noticed later than before.

## The design

- The replica and the engine each name a deadline. A role with work in hand asks for a tick at the old rate. Exact deadlines for every retry would have touched each rule of a freeze and a rejoin, to save CPU only while those run.
- Recurring work falls on multiples of its period, and every period is in step with one beat of 200 ms. The beat's phase comes from the wall clock and the cluster's id.
- A peer counts as silent 500 ms after its last answer, as before. What a slower ping would delay brings a nudge.
- The beat serves every role, so a forgotten deadline costs 200 ms at most.

The price is in patience. An idle replica now takes a peer for silent after a stall of 300 to 500 ms, where it took 450 to 500. Its `lag_ms` goes up to 225, where it went up to 75.

## What each change gained

`scripts/idle_cost.py` measured each build beside the old one, on 32 cores at loads of 40 to 160. A wake-up costs about twice as much there as on a quiet machine, so only the ratios mean much. Each figure is a percentage of a core.

| build | I/O | watcher | calls to Bitcoin | scrub | all | the old one beside it |
| --- | --- | --- | --- | --- | --- | --- |
| the old one | 4.9 | 1.6 | 0.5 | 0.6 | 7.8 | |
| deadlines and the beat | 1.9 | 1.0 | 0.4 | 0.5 | 4.6* | 8.3* |
| and one phase for the cluster | 1.4 | 1.0 | 0.4 | 0.6 | 3.9* | 8.3* |
| and a kept list of fee coins, with fewer empty plans | 1.6 | 0.6 | 0.5 | 0.6 | 3.4 | 7.8 |
| and a writer that pings every 200 ms | 0.9 | 0.6 | 0.4 | 0.8 | 2.9 | 8.9 |

The starred figures count the player's other child processes too, at about 0.4.

With traffic, and before the writer's change, the replicas' CPU for an update fell from 5,116 to 4,438 µs at 300 a second, and from 1,452 to 1,399 at 3,000. The p99 was 4.9 ms against 4.2, and 8.0 against 7.9.
Those are the medians of four turns on the same busy machine, where such differences in waits are noise.

## What is left

The target was an eighth of the old cost, and this is a third. Most of the rest is work whose period decides how soon something is noticed:

- The scrub reads the store again 5 s after each pass. A longer rest would find rot later.
- The Bitcoin node is asked for its tip and for withdrawals five times a second each. `waitfornewblock` would end the first, and was not tried.
- The flusher checks the witnesses and the free space five times a second.

## Wrong guesses

A debug build asserts that a tick before the deadline has no effect, and the protocol tests tick two replicas early. That found two missing deadlines: for a late pong, and for following another peer after a listing timed out.
The same check, run once on the engine, found a third: the first look in the mempool for a close's preimages.

A peer's absence was counted from 120 ms of silence. With pings 200 ms apart, a healthy peer's gaps could have added up to an exclusion. An absence is now never longer than the silence.

With the new timing, the simulator's seed 2421 left a transaction in the mempool that paid too little to confirm. By its weight it was a fee child, and all that was owed had been paid. The judge mined 110 blocks every 20 ms
for as long as anything was unconfirmed, so no two watchers saw one tip, and a channel stayed unpruned. It now mines only when the next block would confirm something, and asks for the same result in the same time.
