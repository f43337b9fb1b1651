# Coming back under load

Goals, at 3,000 updates/s over 40,000 channels: a returning replica is caught up within 2 s, everything resumes within 2 s of a blackout, and no wait exceeds 21 ms while a replica or a zone fails or returns.

## The problem

Every fault scenario kept its promises at full size, but the blackout took 5 to 6 s to rejoin on a busy machine. `samples.jsonl` showed a page of 1,024 channels every 150 ms or so, where a page is half a millisecond of work.

## Longer pages (12388f5): kept

Pages of 8,192, and a fetch timeout that stays long while the source is slow. An idle 32-core EPYC ran `scripts/play-scenarios` for three scenarios side by side, each cluster and its player pinned to 10 cores (12 for the blackout). Three runs of each commit, alternating:

| | before | after |
| --- | --- | --- |
| sleeper: caught up | 1.21, 1.24, 1.49 s | 1.13, 1.16, 1.17 s |
| sleeper: longest wait | 15, 57, 74 ms | 16, 18, 35 ms |
| zone faults: caught up | 1.14, 1.21, 1.48 s | 0.92, 1.29, 1.45 s |
| zone faults: longest wait | 33, 56, 97 ms | 22, 26, 38 ms |
| blackout: all five caught up | 12.1, 19.9, 21.3 s | 6.3, 9.4, 21.2 s |

The ranges overlap in all but the first row, so the gain is slight. Catching up meets its goal. The longest wait misses 21 ms, and was not profiled. Its peaks fall on the seconds in which a zone is cut off, paused, killed or brought back, with the player's proxies in the path.

The blackout was still bad. The first replica was trusted within 0.9 s, and the third after 4 to 9 s.

## A lane for copies (3a93613): removed

I guessed that copies, which run at low priority, starved while the backlog filled the cores. I gave them two threads at normal priority, and skipped channels that were trusted already. It did not help.

## A head start (d6f6aae): kept

The cause was a race. Updates began as soon as three replicas had one trusted page each. From then on every page had to copy what the backlog changed, and its source had to check each unchecked tail first, at 0.3 ms a tail. Whoever had not finished by then crawled. Now a rejoining replica tells clients that it is not serving for 1.5 s after its first page, unless it finishes sooner. This steers work only: it changes no vote.

My first version counted from the first page of the sweep, and did nothing, because a page of busy channels had come first.

These runs had a 15 s blackout with 45,000 updates waiting, on a machine at a load of 120 to 140 on 32 cores. They are few and very noisy.

| seconds from the last start until trusted | third replica | fifth |
| --- | --- | --- |
| longer pages alone | 1.3, 14.6 | 21.9, 14.9 |
| with the lane for copies | 23.2 | 24.1 |
| head start from the sweep's first page | 23.3 | 23.8 |
| head start from any first page | 0.8, 2.0 | 11.9, 12.7 |

## The longest wait (b3c2536)

I expected the peaks to come from copies, scans and socket backlogs. On an idle 8-core virtual machine I logged every hold of the replica's lock above 3 ms. The worst ones were on all replicas at once, 4, 15 and 31 s into every run, whatever the fault. The log of recent changes was doubling its memory, which took up to 50 ms where the machine had never touched those pages. It only looked like a fault's doing because one scenario cuts a zone off at 15 s, and the other mines then. The log now has its full size from the start.

What was left did come with a returning replica. It has a new run, so its followers list all its channels, and it lists theirs. A page of 8,192 held the lock for 2 to 4 ms at each end. Those pages now have 2,048, and catching up is no slower.

Two machines for each scenario, each alternating `12a7a19` and `11fa279` twice. Other changes to the hot path lie between the two.

| | before | after |
| --- | --- | --- |
| sleeper: longest wait | 26, 24, 6.9, 6.9 ms | 6.3, 6.7, 5.3, 5.1 ms |
| zone faults: longest wait | 26, 41, 18, 18 ms | 14, 13, 9.4, 16 ms |
| caught up | 0.72 to 0.92 s | 0.64 to 0.88 s |

Most of the remaining peaks fall in the half second after two replicas start, on cores that they share with the rest. On five separate machines in three zones, one run of `fe26e83` with a 30 s sleep, two zones killed and one paused had a longest wait of 14 ms, while the zone was paused.

## Still open

[A blackout with one slow disk](slow-start.md) has the later work on blackouts. With more than 65,536 channels, the last two replicas still rejoin against the backlog, and are slow when cores are short. Next to try: let a rejoin copy a record from one peer only, and let a source skip checking a tail whose receipt is on its way.
