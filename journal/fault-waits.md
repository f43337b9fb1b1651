# The longest wait in each kind of fault

## The problem

With a zone killed and started again at 15,000 updates a second, the longest wait was 221 ms, against an aim of 50. The other faults had last been timed on the first release, and on one machine.

## The method

Five 8-core virtual machines in three zones ran the replicas, and a sixth the player. Each machine signalled its own replica on a schedule. For each update that took over 20 ms, a probe in the writer printed every request and answer with its time.
The hosts were busy: the player's lost 5 to 20% of its time to others, and one replica's up to 45%. **Differences of under a half mean little here**, so most changes rest on those traces and on tests that count.
[Performance](../docs/performance.md#faults) has the final figures.

## Ranked by the gap, at 3,000 a second

| fault | least possible, ms | before | cause |
| --- | --- | --- | --- |
| The node restarts 40 times, 47 ms apart | about 70 | 2,200 | A new writer's first update takes 32 ms, in eight round trips. The rest of its life saves fewer updates than come |
| A blackout, beyond its own length | the slowest start, which is 600 to 1,000, and 100 | 1,900 to 2,300 | The rejoin takes 300 to 3,000, and the backlog of 15,000 updates another 1,000 |
| Three replicas are paused for 3 s, beyond that | 30 | 270 to 490 | A busy channel's second update waits for one pass through the backlog |
| One zone wakes as another stops | 30 | 140 to 300 | Only one of four peers has what the woken need |
| The node restarts once | 32 | 60 to 80 | Each channel is read first |
| A replica or a zone is killed, paused or wiped, or 10,000 channels close | a quiet run's 16 to 28 | 13 to 85 | Nothing that stands out from the hosts' noise |

## What each change gains

| change | without | with | kept |
| --- | --- | --- | --- |
| An urgent fetch goes to a peer that has been delivering (b74a88b) | 172, 143, 161, 184, 296 as the zones swap | 81, 67, 94, 131, 189 | yes |
| A silent replica's duties move at a third of the patience (d91559f) | a stranded duty moved after 25 to 27 ms, at 15,000/s | after 13 to 32. The workers ran 1 to 5% more jobs | yes |
| A replica that declines is asked again after 30 ms, while three others will do | up to six requests for an update during a rejoin | one | yes |
| A replica that connects after an absence gets no duties for 100 ms | its first duties cost 7 to 25 ms more | not timed | yes |
| A repeated step shares the saving of its tail | three round trips after a restart | two | yes |
| A new writer starts with 32 or 128 updates in flight (84f7c91) | the 40 restarts: longest 2,227, and a median of 1,689 in the first second | 2,068 and 2,138; 799 and 1,033 | no. It also kept sound channels behind stuck ones |
| A catch-up rests twice as long as each batch took (84f7c91) | 116 and 127 as a zone returns | 98, in a run whose quiet seconds had up to 179 | no |
| Pages stay long until a majority serves (3b59b93) | five rounds of pages once one replica was trusted | one. The wait did not fall | yes |
| A page is asked for when its connection comes up, and is kept until its peer serves | 250 ms or more for each that was lost | no gain that shows by itself | yes |
| Updates are held back until a majority serves, and copies share their checks (ced0cbc) | the first update was saved 1.8, 3.5 and 1.7 s after the starts | 1.4 and 1.9 s. Release 0.3.0 had 1.4 to 1.9 | yes |

The worst blackout led to the last row. One replica was trusted 2 s before the rest, and its thread for copies was 96% busy for that long. The writer had given it every waiting update, which the other four then had to copy as tails, each with a check of its own.

## The 50 ms are missed

At 15,000 a second, the seconds in which a zone fails, returns or is excluded are hardly worse than those in which it is merely away. In the calmest run of 0.3.0, the longest wait was 46 to 48 with five up, 52 to 93 with three, 54 as the zone paused and 63 as it returned.
No single update took over 37 ms in those seconds. The rest is a busy channel's own queue: 400 channels get 19 updates a second each, one at a time, so four or five slow ones add up.

So the bottleneck is the ordinary update on three replicas. A survivor's workers take 3.3 to 4 of its 8 virtual cores, its other threads and the tunnel 2 more, and the third share takes 11 ms on average. A rejoin adds up to 0.7 of a core for copies, and the longest wait then rose to 221.
Moving duties sooner and pacing the catch-up were the two designs tried, and neither shortens that queue.

Two of the three final runs were far slower than 0.3.0's, also with five up. I suspected that moving duties sooner doubled the work on a stalling host, and ran the build with and without that rule. The survivors ran 343,000 and 331,000 jobs with it,
340,000 and 313,000 without, and 332,000 under 0.3.0, and the waits followed the hosts' lost time. So the rule is not the cause, and a regression elsewhere is not ruled out.

## Left as it is

- **A node in a loop of restarts.** Sending the first request with the handshake, and learning the promised epoch there, would save two of the eight round trips. The backlog would still grow, and the node decides which of it goes first.
- **The order of a backlog.** The writer gets a channel's next update only once the last is saved, so it cannot know which is oldest.
- **A change of the vector voids the updates in flight.** Counting their answers under the old one would be safe, but those that straddle the change would still take a second round trip, and they are the slowest.
