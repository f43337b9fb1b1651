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

## Not built

- **Deriving the next keys ahead.** It needs a channel to keep its checker, which gives up choosing the least
  busy replica, and saves no CPU. It could cut the wait by about 0.1 ms of 1.2.
- **Spinning instead of sleeping.** The floor on that machine is 0.42 ms, and most of the other 0.8 ms is
  probably five thread wake-ups on idle virtual cores: a busy machine of another kind showed a p50 of 0.74 ms.
  Spinning would burn three cores a replica to win what a 2 ms round trip between zones then hides. It was tried
  later, and made things worse: see [wake-ups.md](wake-ups.md).
