# The longest wait as a zone fails, returns or is excluded

## Problem

With a zone away every update needs all three survivors, so any one's pause is everyone's. At 15,000 updates a second the longest wait was 53 to 232 ms, against an
aim of 50. A probe of each hold of the replica's lock showed pages of a rejoin or an exclusion holding it for up to 12 ms, one after another and on all survivors at once.

## Options for a page

| option | outcome |
| --- | --- |
| Pages of 1,024 and not 8,192 | Dropped on paper. Each page costs a round trip and two flushes, so a rejoin would take eight times as many. |
| Hand the records to a worker | Dropped on paper. Cloning 8,192 pointers is a cache miss each, still under the lock, and copies must be merged there anyway. |
| Summaries in copy-on-write chunks, for a snapshot at once | Dropped on paper. It puts a search on every update's path, and copies would still need slices. |
| Keep each channel's summary, and work in turns | Chosen (1b1b0d1). |

A turn is all that happens between two takings of the effects, and it has a budget of work. When that runs out, the replica makes a job that does nothing but
come back. So the shell and the simulator needed no new event, and a dropped job is made up for by the next tick.

A sliced page is safe because its heading is fixed when the request comes: the vector, the epochs, the exclusions, and how far the sender is trusted. Only
the summaries are read later, and a record gives up nothing that was saved. The asker's copies were always later than the page, so it cannot tell the difference.
Taking the heading at the end would be wrong: the sender could claim an exclusion that the first slices did not yet reflect.

## Holds

These are the longest holds in µs of the thread's CPU time, in one run each at 2,000 updates a second and 40,000 channels. The 32-core machine was shared and at three
times its load, so everything cost more than it should. A packet of updates alone held the lock for up to 2.7 ms in both builds.

| on the survivors | before (bdd3519) | after (688f3e0) |
| --- | --- | --- |
| serving a page | 4,055 | 436 |
| taking a page | 12,033 | 504 |
| serving a listing of changes | 3,507 | 633 |
| taking one | 1,676 | 576 |
| serving a fetch | 4,305 | 569 |
| a further turn | | 576, with a median of 174 |
| all holds for pages, added up | 318 ms | at most 176 ms |

On the returning replicas, merging a fetch's copies fell from 5,147 to 657. The aim of 200 µs was thus missed on that machine, and I did not time holds on a quiet one.
The shorter holds come from the turns. The lower sum and the shorter listings, which are not sliced, come from the kept summaries.

## Waits

One quiet 32-core machine ran the five replicas and the player, at 15,000 updates a second and 40,000 channels. Replicas 0 and 1 were paused for 3 s, killed for 3 s, and
then powered off for 8 s with `exclude_after_s = 5`. The builds took turns, three runs each, and a figure is the longest wait in ms in the seconds after that event.

| | before (bdd3519) | after (ab4b3b5) |
| --- | --- | --- |
| the zone is paused, is killed or loses power | 26, 16, 14 | 20, 14, 16 |
| it wakes | 40, 26, 22 | 22, 17, 25 |
| it starts again with its witness | 54, 39, 48 | 38, 25, 18 |
| it is excluded | 75, 113, 55 | 11, 11, 8 |
| it rejoins | 71, 65, 47 | 47, 37, 27 |
| the whole run | 75, 113, 55 | 47, 37, 27 |
| the slowest catch-up, which is the rejoin | 2,442, 2,394, 2,245 | 2,246, 2,196, 2,030 |

On the loaded machine, at 2,000 a second, a blackout's catch-up took 5.1 and 5.0 s before and 4.4 and 4.2 after. A sleeping zone's took 1.06 and 1.05 s before, and 1.22 and 1.03 after.

## What each change gains

An exclusion fetches nothing and nobody returns, so its row is the gain of the turns and the summaries alone. The rows for a return are the sum of the
changes below, and **I did not time those apart**. Each rests on an argument, and all but the courier on a test that counts work.

- **No duties for a replica that is catching up** (829dc7c). A waking replica answers at once, from the old end of its socket, so it looks sound. Its duties then come late,
  and the limit on second requests leaves updates waiting. It is spared only while three others serve, because passing over one of three caused the spells in [writer-pacing](writer-pacing.md).
  A slow pong only prolongs this and never starts it, or overload would spare replicas at random.
- **A courier for low-priority threads** (84386d3). Such a thread could lose its core while it held the lock or a socket. A machine with idle cores cannot show this gain.
- **One thread of normal priority for large fetches.** They read history under a lock that the flusher needs. This replaced the rule that moved them to the ordinary workers in a backlog.
- **No copying while the writer's socket has a backlog.** A full read is the sign. Listing changes after 150 ms and not 25 had been tried, and it slows every honest catch-up.
- **Tables that grow in parts.** The channels' list grows by chunks and their hash map by 64 shards. Rewriting a damaged records table collects them in slices.

## What failed, and what is left

The first version gave a rejoining replica the same short turns. On the loaded machine its catch-up took 4.1 s against 1.2, in single runs at different loads. My guess is that
each of its hundreds of turns waited for a core. Its turns are now 16 times as long, since it has no updates to protect (ab4b3b5).

My first test of a page's heading could not fail: pages go first in a turn, so the page was always finished before the rejoin that should have changed it.

- An urgent fetch may still ask for a record that a larger batch has on its way. Waiting for that batch would cost 250 ms whenever its peer had stopped.
- Low-priority threads still read history for a large tail or for mending, and share their queue's lock with the I/O thread.
- A page is still encoded by the flusher and decoded by the I/O thread in one piece, outside the lock.
- The first report of the disk's size visits every channel, which took 3 ms once at each start. A listing of values takes up to 4,096 in one hold.
