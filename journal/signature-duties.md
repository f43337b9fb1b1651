# Who checks, and who signs

## Problem

Checking our commitment and signing theirs take about 500 µs with 2 HTLCs. Done by all five, that is 2.5 ms of
CPU for each update: 7.5 cores at 3,000 a second, and 75 at 30,000. Faster curve arithmetic gave only 12 to 18%
([signature-cost.md](signature-cost.md)), so the work had to be avoided.

## The design

The obvious cut is three checkers, since every majority then holds one. But replicas are not malicious, and
validity is the same wherever it is computed, so one checker is enough if two things hold:

- **No secret without a check.** The shares no longer open the secret. They open a key, and the secret comes
  encrypted under that key from the replica that checked.
- **No freeze on an unchecked tail.** A replica checks a tail before it shows it to anyone.

Because the answers are locked, they need not wait for the flush, and checking and signing can run on
different replicas. The wait becomes the longest of flush, check and signing, not their sum. The
[model](model.md) passed with one checker before it was switched on.

## Measured

An idle 32-core AMD EPYC, five replicas on loopback, 40,000 channels, skewed traffic, 6 to 8 s traces. The CPU
column adds up the five replicas, and includes opening the channels.

| replicas given each duty | commit | p50 at 3,000/s, ms | p99, ms | CPU, s | under load |
| --- | --- | --- | --- | --- | --- |
| five | 20675f9 | 1.54, 1.54, 1.78 | 4.63, 4.73, 4.96 | 290 to 299 | 20,000/s offered: about 3,000/s saved |
| one | the same, with that constant changed | 1.17, 1.27, 1.28 | 2.21, 2.38, 2.46 | 94 to 100 | 20,000/s offered: p50 85 to 135 ms |

Later, with 6 s traces and the variants in turn:

| replicas given each duty | commit | p50, ms | p99, ms | CPU, s | p99 at 15,000/s, ms |
| --- | --- | --- | --- | --- | --- |
| three | c2777c8 | 1.23, 1.25 | 2.46, 2.56 | 160, 162 | not run |
| two | 7545e44 | 1.18, 1.22 | 2.22, 2.39 | 117, 117 | 1,431 |
| **one** | f773bb4 | 1.18, 1.23 | 2.30, 2.34 | 78, 81 | 6.5 |

I expected two to beat one on p99 at low load, by taking the faster of two answers, and planned to choose by
load. It gains nothing, so there is no such switch.

## Asking a second replica

With one checker, a paused replica would hold a fifth of all updates. The writer asks another once a duty has
taken three times the moving average, and at least 2 ms, and passes over the late replica for 100 ms. A fixed
timeout was ruled out on paper: in overload every duty is late, and asking twice doubles the load.

A paused replica was still tried again every 100 ms until it had been silent for 500, and a late duty could move to
the other replica of a failed zone and be late twice. Every replica answers every update, so silence shows sooner than any
duty does. One that is behind the majority by half the patience now gets none (8831932).

The [independent check](audit.md) then found waits of 110 to 135 ms that no scenario had shown, because there the writer
opens every channel itself. A new writer's first update of a channel also asks one replica for two points, and that
request gave a silent replica 120 ms. It now moves on by the same sign.

## Near replicas

In three zones 2 ms apart an update must wait for one share from another zone, and gets the quickest of three. But its check
and its signatures went to any replica, so five updates in six also waited for a round trip plus the curve work, on a
replica picked beforehand. The writer now times its pings, and ranks a replica by its distance plus 50 µs for each duty that it has.

Writers took turns against one cluster of five 8-core machines, with a new trace for each round.

| | p50 at 3,000/s, ms | p99 | p99 at 30,000/s |
| --- | --- | --- | --- |
| the least busy (4bd93d2) | 2.53, 2.55, 2.54 | 3.58, 3.83, 4.42 | 10.7, 8.2, 6.0 |
| distance plus 400 µs a duty | 2.42, 2.48, 2.47 | 10.6, 3.85, 4.03 | |
| distance plus 100 µs | 2.31, 2.40, 2.36 | 3.22, 3.46, 3.21 | |
| distance plus 50 µs (ecc3941) | | | 48, 11.2, 7.9 |
| | | | |
| the least busy, again | 2.46, 2.44, 2.43, 2.53 | 3.54, 3.60, 3.60, 4.05 | 6.3, 6.7, 6.6, 8.7 |
| **the same, but distance counts only below 8 duties (8ece82a)** | 2.29, 2.22, 2.25, 2.28 | 3.28, 3.17, 3.53, 3.25 | 6.6, 6.8, 6.0, 8.1 |

I expected equal finishing times to be the best rule at every load. At 30,000 a second it kept about 40 more duties on each
near replica, and lost every pair. Their full cores presumably slowed their shares too. On one machine the rule changes nothing that shows.

The cost is that at a light load two replicas do nearly all the curve work, about a core each at 3,000 a second. A duty's
patience also had to stop following the near replicas alone, or any duty in another zone would have counted as late.

## Neighbours of large updates

Ten updates a second with 966 HTLCs raised other channels' p99 by 24, 9 and 24%, in three zones. The limit is 20. Each is
150 KB for five replicas and 60 ms of signatures. Four rounds, with the writers taking turns against one cluster:

| | other channels' p99, ms |
| --- | --- |
| with no large updates | 5.34, 5.13, 5.21, 4.98 |
| as it was | 6.06, 5.89, 6.13, 5.06 |
| **a heavy duty counts as many when choosing the least busy (807ae87)** | 5.61, 5.36, 5.30, 5.25 |
| and the update goes to one replica every 2 ms (5326329, removed in a6af325) | 5.21, 5.71, 5.00, 5.08 |

I expected the bytes to be the trouble, since all five receive and flush them at once and the check leaves 30 ms to spread
that over. It was mostly ordinary duties landing beside the heavy one, though that runs on other threads at a low priority.
Spreading the bytes gained nothing beyond the spread, there or on one busy machine.

That result flattered it. On quieter machines the same build went from 3.79, 3.54 and 3.88 ms to 5.05, 4.86 and 4.96: a third
more. With ordinary duties kept near, heavy ones could be sent away, since they hardly notice 2 ms.

| | other channels' p99, ms |
| --- | --- |
| heavy duties prefer near replicas too | 4.20, 4.63, 6.36, 4.47 |
| **they ignore distance** | 3.88, 4.78, 4.64, 4.76; later 4.14, 3.91, 4.23, 4.26, 4.52, 4.84 |
| and the bytes are spread, as in 5326329 | 4.10, 4.35, 4.29, 4.51; later 4.28, 4.35, 4.61, 4.22, 4.68, 4.01 |
| no large updates | 8.39, 3.94, 6.24, 3.82; later 3.67, 3.17, 3.99, 4.15, 5.02, 4.13 |

Spreading looked good in the first four rounds, and the next six took that back.

## A backlog of cold channels

The [independent check](audit.md) saw nothing saved for 0.5 to 1.6 s with a trusted majority, each time soon after a new
writer had taken over a backlog. It did not repeat on a large machine. It did once each replica was held to two cores.

The window held back the updates, but not the request for points that goes with a cold channel's first. So 8,192 of those, at
seven multiplications each, stood in the replicas' queues ahead of the checks. The rule above then saw lagging replicas, and
asked others too. In a backlog the points are now fetched after the save, which paces them (59c7fbf).

| updates saved in the 2.5 s that hold three restarts | three runs, in turn |
| --- | --- |
| before | 1,966, 2,322, 4,497 |
| **after** | 12,376, 14,975, 14,491 |

A later stall of this kind lay in the patience itself: see [backlog.md](backlog.md).

## Not built

- **Deriving the next keys ahead**, until [curve-work.md](curve-work.md). It needs a channel to keep its checker, which gives up choosing the least
  busy replica, and saves no CPU. Builds that left out part of the check, not kept, bound the gain. On 32 Zen 3 cores the p99
  was 2.26, 2.36, 2.46 and 2.25 ms. With as much work gone as the keys take it was 2.06, 1.95, 1.97 and 2.33, and with no
  check of our commitment at all 2.20, 1.90, 1.80 and 1.95. Half of PostgreSQL's was 1.97. In zones the check is already
  hidden behind the third share.
- **Spinning instead of sleeping.** The floor on that machine is 0.42 ms, and most of the other 0.8 ms is
  probably five thread wake-ups on idle virtual cores: a busy machine of another kind showed a p50 of 0.74 ms.
  Spinning would burn three cores a replica to win what a 2 ms round trip between zones then hides. It was tried
  later, and made things worse: see [wake-ups.md](wake-ups.md).

## When a duty counts as late

Each replica reports how many workers the load of all writers needs. The writer compares the median report with the workers of the replicas that serve:

| the load needs | the writer | because |
| --- | --- | --- |
| up to 20% of the workers | gives a duty to one replica, and to another if the first is late | asking two every time overloads replicas that share their cores |
| over 20% | gives it to one replica, and waits up to 250 ms longer for a late one | doing late work twice would make other duties late |

A duty is *late* once it has taken twice the sum of the mean and the deviation for its size. It always gets at least 2 ms, two round trips, and three times the wait that the replicas' queues explain.
At most one duty in ten is repeated for being late, so that lateness cannot feed itself. None of these limits applies when the replica declines the duty, or misses two pings: the writer then asks another at once.

The writer prefers the replicas whose pings return first, until their duties would fill 40% of their workers. So at a light load the node's own zone does the work while the third share is still on its way.
Heavy duties go to the replica with the fewest duties, and to a distant one if there is a choice, since they hardly notice the distance. The writer passes over a replica at which duties pile up.
For 100 ms it also passes over one that has just woken from a pause, or has said that it is behind or doubted, as long as three others serve.
