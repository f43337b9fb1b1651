# Doing no curve work twice

## Problem

At c3ff13a curve arithmetic was 485 µs of the 800 that the five replicas spent on an update, and a commitment with many HTLCs
was checked on one thread. The aim was 0.55 of that CPU, a quarter of the wait for large updates, and no arithmetic of our own.

An update with 2 HTLCs took this many operations. G is a multiplication of the generator.

| | before | now |
| --- | --- | --- |
| G for the revocation | 5, and 6 if the fact came late | 1 or 2 |
| G for our commitment's point | 2 | 1 |
| G for derived keys | 8 | 8, of which 4 ahead of the check |
| multiplications of another point | 2 | 2, of which 1 ahead |
| points parsed | 7 | 2 |
| walks of 48 hashes from the commitment seed | 3 | 1 in 256 updates |
| signatures checked, and made | 3 and 3 | 3 and 3 |

The new column holds while a channel keeps its checker and its signer. What is left is what BOLT 3 demands, about 400 µs
by the costs in [signature-cost.md](signature-cost.md). **So with this library the curve alone takes nine tenths of the 440 µs aimed at.**

## Other libraries

Six of the eight derived keys are a basepoint plus a public multiple of G, and a revealed secret needs no constant time. A library
with large tables might have made vouchers needless too. Best of 200 batches, in µs, on a busy machine:

| | one G | three together | another point |
| --- | --- | --- | --- |
| **libsecp256k1** | 21.5 | | 37.8 |
| its variable-time `add_exp_tweak` | 32.7 | | |
| `ark-secp256k1` 0.5, tables with windows of 8, 10 and 12 bits | 22.9, 22.1, 20.2 | 55.9, 53.1, 48.1 | 143 |
| `crrl` 0.9, with the encoding | 22.8 | | 37.4 |

I expected 6 µs from the tables. Arkworks' field is generic, and its inversion alone takes 6. None is worth a second library.

## Vouchers

| design | why not |
| --- | --- |
| keep facts unchecked, as tails are | a false one would be stored, and could crowd out the true one |
| send a fact to three replicas | the other two would fetch it, which costs more than the multiplication |
| a replica vouches that a fact is valid for a channel | that rests on its record, which may be old, so it needs trust and a vector |
| **a signer vouches that a secret belongs to a point** | |

The last is true for ever and whoever says it. Each replica runs the same check against its own record as before, and only the
multiplication is replaced by a keyed hash. So no rule of the protocol changed, and the model has no new step. What needs showing is that no voucher changes a
verdict. `vouchers.rs` shows that on the real replica, for every pairing of 4 numbers, 6 secrets and 12 vouchers, alone and beside a true
revocation, at 6 records, trusted and doubted.

The price is a millisecond and a round trip to a near replica for a revocation. A quiet node skips it.

A request with 1,024 preimages used to build a set of the channel's HTLCs, and to copy and sort its facts, once for each, under the lock.
It now searches on a worker past 16,384 HTLCs, and keeps a channel's facts in one change.

## Keys ahead

The writer could carry the keys under a keyed hash, which would let any replica check. But they are derived after the answer, so that takes
another packet for every update. A cache needs only that a channel keeps its checker. Keys that go unused cost about 100 µs, so they
are derived only where the last two commitments were checked, and while a worker is idle.

On one 8-core machine a check with 2 HTLCs takes 282 µs at best with nothing at hand, and 143 with the keys ready and the revocation
known. Signing takes 212, cannot start early, and is now the slower half.

## What it came to

Far less than the counts promise. All five replicas and the player on one 8-core machine, which 3,000 updates a second nearly fill.
2,000 channels, 10 s, three runs in turn. The CPU includes opening them, and the new builds also have the new writer.

| | the replicas' CPU for an update, µs | p99, ms |
| --- | --- | --- |
| c3ff13a | 1,763, 1,809, 1,740 | 7.2, 8.7, 10.8 |
| 435ad7e | 1,724, 1,734, 1,693 | 9.6, 11.1, 13.6 |
| the same, with no keys derived ahead | 1,722, 1,708, 1,686 | 10.2, 9.8, 12.3 |

In a profile the workers' share fell by 11%, and the I/O threads' rose by 4%. Counters showed no check done twice, seven revocations to a request
for vouchers, and one in a hundred multiplied by all five. I expected 20% from the workers. The rest is probably channels changing
their checker: in three zones at that rate, a third of the work went to the far replicas, which the writer chooses only when it takes the near ones for busy.

Keys ahead show no gain here, where no core is idle, and I did not find why the p99 rose. I kept them for the shorter check. They shortened no wait when they were timed again, and ff93474 removed them.
On two cores, with 200 ordinary and 3 large updates a second, the ordinary ones' p99 was 19 ms against 18, in one run.

## Large commitments

All five replicas and the player on one 8-core machine, two runs each, in turn.

| | 400 HTLCs, ms | 966 HTLCs, ms | ten channels with 100, updates/s | the same on a swamped 32-core machine |
| --- | --- | --- | --- | --- |
| c3ff13a | 24.8, 22.4 | 51.1, 52.8 | 422, 399 | 457 |
| rayon's parallel iterator (921049c) | 10.0, 10.7 | 20.4, 21.2 | 409, 423 | 405 |
| **the caller works, helpers join, nobody is waited for (435ad7e)** | 9.2, 9.1 | 17.7, 18.2 | 517, 522 | 640, 629 |

The first design was slower than one thread on a full machine. Its threads have a low priority, so that ordinary updates go
first, and the job waited for whichever had lost its core. The work is pure, so the caller now redoes a piece that is not back.

Here the check and the signing share eight cores, which bounds both columns. On five such machines in three zones, the first design took
400 HTLCs from 25.9 to 10.7 ms, 966 from 59.2 to 18.7, and the ten channels from 1,076 to 1,390 a second, in one run. That misses a quarter, and
3,000 a second. An ordinary update takes 3.6 ms there, so ten channels could not pass 2,800, and at 10 ms of CPU each, 3,000 would fill 30 of the 40 cores.

Beside 300 channels with 400 HTLCs, ordinary updates' p99 went from 778 to 36 ms, and the heavy ones from 74 to 148 a second. The writer's
fair window came in between, and shares the credit.

## Not built

- **Spreading one update over replicas.** Signing would split freely. A check would not: the release must wait for every part,
  which is a new safety rule. It would gain at most the 7 ms that eight cores take for 966 HTLCs, and nothing for hot channels, which lack CPU.
- **One queue for all jobs.** Only the kernel can take a core from a job, and a thread cannot raise its priority again. So heavy work keeps
  threads of its own.

## The signer's calls

`receipt` gave any caller the key to `lock_signatures`, so the two signed anything. Signatures now have a key of their own, which leaves only
inside a release, and covers the contents that were signed. `lock_release` still takes its caller's word that the state was checked, but
opens only with three signers' shares.
