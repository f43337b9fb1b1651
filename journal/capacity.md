# A million channels and fifty million updates

## The problem

The first long run stopped at 20 million updates, because the player could sign and verify only about 8,000 a second. It fell
behind, so it gave no waits. A replica's memory was 1,730, 1,840, 1,870 and 1,915 MiB after each 5 million, and still rising by
7 MiB a million. At that slope it would pass 2 GiB before 40 million.

## What changed

| change | commit | effect |
| --- | --- | --- |
| A channel's two commitments share their HTLCs, and a revocation secret is kept without its number | ec4667e | A channel with 32 updates behind it takes 1,702 bytes, not 1,817 |
| Records are found by hash | d5c1a0b | The ordered map had been 14% of the I/O thread. See [throughput.md](throughput.md#a-million-channels) |
| The test counterparty signs with a fixed nonce, and multiplies from a table | 21fc98a | With the next two, the player holds 13,000 a second on 8 cores. The cluster's work is the same |
| Points are all fetched before the clock starts | 8ad98c6 | Fetching had taken turns with signing, and loaded the timed cluster |
| No thread wakes for a request until its answer comes | 13c07ad | 8,000 sleeps a second instead of 22,000, at 40,000 updates a second |
| The counterparty keeps off three cores in eight | 477b34f, removed in 568543c | The waits were no shorter, and it fell behind when the machine slowed |

## The run

`traces/soak.scenario` at 4bd93d2. The figures are [with the earlier ones](earlier-figures.md#a-million-channels).

| million updates | 0 | 5 | 11 | 18 | 24 | 31 | 37 | 44 | 50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one replica's memory, MiB | 1,138 | 1,592 | 1,739 | 1,754 | 1,762 | 1,766 | 1,765 | 1,773 | 1,779 |

The early slope was no leak. A channel opens with no HTLCs and no secrets, and fills up over its first updates, which a cold
channel takes long to get. What remains is about 1 MiB for each million updates. That fits the counterparty's secrets, of which
a channel keeps one more whenever its count of updates doubles, but I did not confirm it.

## What the waits measure

The p99 stayed near 16 ms, where short traces at 15,000 a second give under 6. In the last four minutes at the same rate it was
4 to 6 ms, once the player had signed everything. So most of the 16 is the player's signing beside the client on one machine. The run
shows that the wait does not grow, and overstates its size.

## Still close

A replica that rebuilt from an empty disk peaked at 2,038 MiB, which leaves 10 to spare. I did not look into what it holds.
