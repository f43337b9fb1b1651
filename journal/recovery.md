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

## Still open

The last two replicas rejoin against the backlog, and take far more than 2 s when cores are short. Next to try: let a rejoin copy a record from one peer only, and let a source skip checking a tail whose receipt is on its way.
