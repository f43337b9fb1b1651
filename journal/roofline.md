# The data path against its roofline

## The problem

Release 0.2.0 waited 1.5 times as long as it had to at 3,000 updates a second, and four times as long at 30,000 or with a zone down.
Two small programs, which are not part of the project, mark the limits.

- **The floor** sends 700 bytes to five servers, has each flush them, and takes the third answer.
- **The yardstick** adds all that an update must physically have: TLS, a table of channels, and our own signer's checks and signatures.
  It has no recovery, history, watcher or second request, so the product cannot quite reach it.

| for an update with 2 HTLCs, in µs | a quiet core | a busy host |
| --- | --- | --- |
| verify; sign; multiply the generator; multiply a point | 35; 16; 12; 21 | 39; 28; 20; 33 |
| the check, and the signing | 203, 145 | 285, 222 |
| both, with every virtual core busy, since two share a real one | | 920 |
| decode, digest and apply; a TLS record | 1.6; 0.5 | 1.6; 1.8 |
| a flush, and its CPU | 187, 31 | 145, 57 |
| waking a thread | 23 | 42 |

So the least wait is one round trip, the slower of a flush and a check, and two wake-ups. Curve work bounds the rate, at 45,000 to 57,000 a
second on five quiet machines of eight cores. Bytes do not: at 45,000 a second they are 36 MB/s on each disk.

## The method

Five 8-core virtual machines (Zen 5) and a sixth for the player, with round trips of 1.3 to 2.2 ms through tunnels. Every build has a cluster of its own on
the same machines, and they take turns of 1 or 2 s with the floor and the yardstick (`replay --hold`). A figure is the median turn's, and the range of
the turns' p99 follows it. Commit c4457c1 has each change behind a variable of the environment, and ff93474 removes the switches.

The hosts were busy with other tenants. The floor's p99 at 3,000 a second was 3.4 ms in the best experiment and 11 in the worst, and one turn's p99 is often twice another's.
**A difference of under a tenth means nothing here**, and most single changes are that small. CPU times are steadier.

## Where the wait goes

The writer now times each update's stages, and a replica its lock, its workers' queue and its flushes. The means, in ms:

| | third share | check | a flush | a wait for a worker |
| --- | --- | --- | --- | --- |
| 3,000/s | 2.7 | 2.1 | 0.43 | 0.06 |
| 15,000/s | 4.1 | 3.6 | 0.57 | 0.30 |
| 30,000/s | 19 | 19 | 1.5 to 1.7 | 2.6 to 4.6 |

## Who does the curve work

The old scheduler had 13 notions of a bad replica, and judged the load by its own duties. It passed over a late replica for 100 ms, which with a zone down left
two replicas to do the work of three. Three rules replace it.

1. One replica checks and signs an ordinary update, on two workers, and sends both answers in one packet.
2. Each replica reports the curve work that all writers' updates need. Near replicas get what fills 40% of their workers, and a hash of the channel spreads the rest.
   A replica with an eighth more duties than the least busy gets none.
3. While the load needs under 20% of all workers, a tenth of the duties may go to a second replica for being late. Above that none does.
   A silent replica's duties always move, and no lateness is remembered.

## What each change gains by itself

Each row is the new build with one change undone or added. That build also asked two replicas for every duty at a light load, which [was then removed](#asking-two-replicas).

| 3,000/s | p50 | p99 | p99.9 | kept |
| --- | --- | --- | --- | --- |
| **first experiment:** the floor, the yardstick | 2.36, 2.83 | 3.9, 5.1 | 6.1, 6.8 | |
| 0.2.0 | 3.45 | 7.0 (5.5 to 31) | 10.5 | |
| new, before the answers shared a packet | 3.36 | 6.0 (5.4 to 9.8) | 6.9 | |
| one replica is asked, not two | 3.03 | 6.0 (5.2 to 13) | 8.7 | yes |
| that, and another replica signs | 3.13 | 7.2 (4.8 to 9.2) | 9.5 | no |
| the sending thread writes each update, not its caller | 3.48 | 6.9 (5.0 to 12) | 9.5 | no |
| keys are derived ahead | 3.23 | 5.9 (4.8 to 11) | 7.8 | no |
| a duty is late after its mean and two deviations, not twice their sum | 3.49 | 6.3 (4.7 to 12) | 7.2 | no |
| **second experiment:** the floor, the yardstick | 2.04, 2.31 | 3.4, 4.3 | 5.3, 5.6 | |
| 0.2.0 | 2.72 | 5.2 (4.1 to 7.0) | 6.9 | |
| new | 2.76 | 4.7 (4.0 to 17) | 5.9 | |
| each answer has its own packet | 2.75 | 5.0 (4.1 to 7.1) | 6.2 | no |
| one replica is asked, not two | 2.62 | 5.6 (3.7 to 7.1) | 8.1 | yes |
| facts wait 4 ms for company, not 1 | 2.75 | 5.0 (3.6 to 6.7) | 7.2 | no |
| the writer pauses from 60 updates in flight, not 15 | 2.71 | 4.6 (3.6 to 6.3) | 5.4 | no |
| one reading thread, and no spare streams | 2.59 | 5.1 (3.7 to 7.1) | 6.9 | no |

| 15,000/s | p99, five up | p99, a zone down | a replica's I/O thread and watcher, µs an update |
| --- | --- | --- | --- |
| the floor, the yardstick | 5.7, 9.7 | 17, 28 | |
| 0.2.0 | 13.0 (10 to 17) | 97 (48 to 115) | 27.0, 6.1 |
| new | 11.4 (8.1 to 14) | 50 (33 to 116) | 24.1, 3.8 |
| no records are read ahead, and each job wakes a worker | 12.9 (11 to 25) | | 28.8, 5.5 |
| six workers, not eight | 11.4 (8.6 to 15) | 76 (46 to 81) | |
| workers at niceness 5 | 10.6 (9.2 to 17) | 59 (45 to 77) | |
| the writer pauses twice as long | 13.1 (9.2 to 17) | 72 (52 to 90) | 22.1, 3.7 |
| late after the mean and two deviations | 11.6 (10 to 18) | 95 (65 to 109) | |
| the plain hash, with no near replicas | 11.2 (8.9 to 19) | | |
| flushes are not spaced out | | 64 (48 to 76) | |

The machines were all about equally near, so the plain hash could not lose. The rule for near replicas is kept for zones that are not, and is untimed there.

Three changes had no switch, and were timed only together: a share that allocates nothing, lists that the core and the flusher use again, and one packet for all of a flush's answers.
With reading ahead switched off, those brought the I/O thread from 1.12 times 0.2.0's cost, where the index of payment hashes had left it, to 1.07.

## Asking two replicas

On separate machines, asking two cost 0.15 to 0.3 ms at the median and half as much CPU again, and took a quarter off the p99.9 in both experiments. I kept it, for loads under 5.5% of the reported workers.

That was wrong. Five replicas on one 8-core machine each report eight workers, so the writer took a full machine for an idle one. It showed when the mass close on five mempools missed its deadline.

| one 8-core machine, 3,000/s | p50 in two runs of 6 s | p99 | `mass-close-five-nodes`: runs in time, and the others' p50 |
| --- | --- | --- | --- |
| 0.2.0 | 3.2, 2.4 | 9.0, 7.6 | 4 of 4; 7.4 to 14 |
| two are asked (af24317) | 13, 14 | 44, 60 | 2 of 5; 26 to 39 |
| two, but only while duties take about a round trip (e085aab) | 4.1, 3.5 | 23, 16 | 1 of 1; 15 |
| **one is asked** (587da03) | 2.5, and 80 | 11, and 322 | 4 of 4; 2.9 to 17 |

The host stalled from the last row's second run on: 0.2.0's next p50 was 97. The rule of e085aab helps only in part, presumably because a full machine also lengthens the round trip that it compares with.
A gain of 2 ms in the slowest thousandth is not worth a late close, so one replica is asked at any load.

## The rate

The aim was 40,000 a second, and it is missed. At 30,000, on hosts where the yardstick itself barely kept its p99 under 25 ms:

| 30,000/s | p99 | a later hour, with the hosts overloaded | kept |
| --- | --- | --- | --- |
| the floor, the yardstick | 6.2, 22 | 13, 64 | |
| 0.2.0 | 467 | | |
| new | 109 | 586 | |
| workers at niceness 5, and later 8 | 199 | 1,014 | no |
| the writer pauses twice as long | 305 | | no |
| late duties go to a second replica under load too | | 802 | no |
| six workers, not eight | | 822 | no |
| a busier replica still gets duties | | 894 | no |

A replica spends 172 to 192 µs on an update, against 177 to 211 in 0.2.0 and 147 in the yardstick. At 15,000 a second the five together spend 940, as 0.2.0 does, against the yardstick's 763.
So the gain is in who waits for whom, and hardly in CPU. Nor did it repeat on the finished release, an hour later: [Performance](earlier-figures.md#against-the-floor) has it level with 0.2.0 at 15,000 a second, with a zone down too.

Two things are full. The cores are, with curve work and the tunnels. So is the I/O thread, at 21 to 33 µs an update, which was 99% of a core on the slowest host. Its profile is flat:

| interrupts | copying | BLAKE3 | the index of payment hashes | the allocator |
| --- | --- | --- | --- | --- |
| 13% | 12% | 9% | 7% | 7% |

A thread that decrypts, decodes and digests ahead of the lock is the next design, and is not built. It would move work between cores and save none, so it should help only where a core is idle.

## What failed

- **A newer libsecp256k1.** The `secp256k1` crate 0.33 has the newest library behind a safe interface. It verifies 4% faster, but blinds its context again after every use of a secret,
  so a signature takes 43 µs and not 22.
- **Compiler flags for the curve.** Forced inlining gave 0 to 10% on one call and took as much from another, and BMI2 was slower. These are the best of 480 rounds on each of five machines.
- **Huge pages for the heap** saved 2 to 6 µs on the I/O thread, and one turn in three had a p99 of 450 ms. I did not find out whether they caused it.

## Wrong guesses

- I expected asking two to lower the median too. It raises it: the third share comes 0.15 to 0.3 ms later, presumably behind the added packets.
- I expected the check to be the last to arrive at 3,000 a second, as it had been. Once two are asked the third share is last, by 0.6 ms, and no choice of replica can help that.
- The reported load is what replicas take in, not what is offered. Machines that something else overloads therefore look idle, and were asked for everything twice. The writer now also needs
  its own duties to be few.
- Commit fd74f6b says that second requests were a tenth of the curve work under load. That was their budget. Counted, they were 4%.
- The field library's `product` starts from 0, so the first build opened no channel. A test now compares each share with the library that earlier releases use.
