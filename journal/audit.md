# What the independent check found

The project's checker was written alongside the system, and its scenarios each make one kind of trouble. So a
second checker was written from the promises and the record's format alone, in another language, with random
traces in which everything overlaps. [Its README](../testing/audit/README.md) has the method. Both checkers judged every
run, and each disagreement was followed to its cause.

## Runs

| what | size | faults | result |
| --- | --- | --- | --- |
| 179 random storms on one overloaded machine, at several commits up to `c58a78a` | 1,331,682 updates saved, 8,121 cheats, 16,279 closes | 1,417 kills, 829 pauses, 507 reboots, 520 empty or old disks, 780 partitions, 764 cuts from the chain, 737 client restarts | Faults 1 and 2 |
| 33 odd traces | a few updates each | | Faults 3 and 4 |
| 5 runs of rival nodes | 62,048 calls, 140 writers | kills, pauses and reboots | Nothing |
| Five 8-core machines in three zones 2 ms apart, at `c58a78a` | 3,000 updates/s over 40,000 channels for 219 s: 646,139 saved, 24,099 refused as closing, 1,153 cheats, 6,007 closes | 10 kills, 2 pauses, 8 partitions, 4 wipes, a restore, 6 power cuts that dropped unflushed writes (five at once, amid 1,000 closes a second), a disk at 100 operations a second, 5% packet loss, a machine destroyed and replaced | Fault 5 |
| 70 storms and the 33 odd traces at `dee2668` and `2acf6a9`, and 2 runs of rival nodes at `2acf6a9` | | as above | Nothing |
| The same five machines, trace and faults, at `2acf6a9` | 645,912 saved, 24,326 refused as closing, 1,145 cheats, 6,007 closes | as above | Fault 5 again |

No run broke a safety promise. No revoked state was sent, nothing saved was lost, and no minority saved or
broadcast. On the separate machines every cheat was punished within 2 blocks. The power cut also destroyed one
store whose files had been restored by a copy that was never flushed. Its replica saw the damage and rebuilt it.

## Faults in the system

1. **A valid cooperative close was refused as a bad request.** It reached a replica whose look for a forced
   close was already under way, and was checked against the state from before the update that resolved its
   HTLCs. An order is now judged only by a look that began after it came. Test:
   `a_cooperative_close_is_not_judged_by_a_look_that_began_before_it`.
2. **A close could stand still for 10 s with a majority back.** The client doubled its wait for every five
   orders sent, and an outage answers each at once with a refusal. The next lost order then cost the whole wait.
   The clue was three closes that ended 10.01 to 10.02 s after they began. Only unanswered orders now lengthen the
   wait. Test: `quick_refusals_do_not_lengthen_the_wait_for_a_close_that_is_then_lost`.
3. **A cheater kept a second-stage output at 300 sat/vB**, because its penalty could pay only 90% of its own
   value. A penalty now draws on the cheat as a whole. Above that budget it still waits, and the promise says so.
4. **The promise about cheats was too wide.** One restored disk and the two replicas that missed the last
   updates are three connected replicas, and none has the revocation. Nothing can fix that, so the promise now
   counts such a replica as lost until it has rejoined.
5. **A slow replica kept its turn to send.** With its disk capped it sent a trickle, so the others took it for
   busy and waited two blocks. A close that was due within 2 confirmed in the third block after its freeze. The
   next in turn now steps in when one block is left. Test:
   `a_sender_that_is_busy_and_slow_does_not_cost_a_close_its_deadline`. That was not enough: see below.

## Faults in the checkers

| checker | mistake | now |
| --- | --- | --- |
| both | Called a close needless when an HTLC was overdue, and queued updates settled it just before the seal. | Fixed. |
| the project's | Took a rejoin as instant, and so counted blocks against closes that nobody could freeze. | Fixed. |
| the project's | Counts a block that came 88 ms after the majority returned. Seen in 1 of the last 80 storms. | Left strict. |
| this one | Counted a close's blocks from its freeze, and so missed fault 2. | Counts from the order. |
| this one | Excuses every full block, and so missed fault 5. The project's checks the order of deadlines. | Counts a full block that served later deadlines. |

## What fell short

**Closes with a deadline of 2 or 3 blocks can be late after a blackout.** The project's checker failed each run
on separate machines for that, and for nothing else. Blocks came about 4 s apart, and were full of the 3,000 closes
that had waited.

| run | late, of 6,007 | late even when counted from the freeze | first replica trusted, after the last one's start | longest wait of an update with a majority |
| --- | --- | --- | --- | --- |
| `c58a78a` | 4 | 1, by one block | 3.4 s | 3.0 s |
| `2acf6a9` | 10 | 3, by one or two blocks | 3.2 s | 2.3 s |
| `76fc340` | 4 | none | 2.4 to 2.7 s | not read |
| `f9640f8` | 9 | none | 2.3 to 2.6 s | not read |

- Those that are late from the freeze met slow senders. In the second run two were slow, one with the capped disk
  and one rebuilding its store. The first fix for fault 5 let only the second in turn step in, which did not help a
  channel whose first two were both slow. Now every replica does. That is tested, and none was late from its freeze
  afterwards.
- The rest are late only because a block counts that came before anyone was trusted. After a blackout all five
  must be up, and the one with the capped disk took over 2 s to open its store. The target is 2 s in all, and
  [the fix](slow-start.md) came later.

## Later rounds on separate machines

The first three rows are as they were reported at the time; their records were not kept. A fourth run, at `4bd93d2`,
was lost before it was judged.

| commit | updates saved | verdict | what else it showed |
| --- | --- | --- | --- |
| `8831932` | 703,000 | passed | Waits of 120 ms on cold channels, fixed in `dec3a26` |
| `568543c` | 661,082, with 8,549 closes and 1,355 cheats | passed | A false alarm on a reorg, fixed in `4bd93d2` |
| `dec3a26` | 648,215, with 18,483 closes and 1,452 cheats | passed once the faults were on the client's clock | One replica's clock was 34 ms ahead, and the project's checker first reported 59 saves by a minority |
| `4bd93d2`, three runs | 2,744,980 | passed, at the first judging with the faults | See below |
| `b12e5a8`, three runs | 2,747,120 | the same | See below |
| `9909451`, two runs | 1,824,246 | the same | See below |
| `2351d23`, one run | 912,451 | the same | See below |

## The runs of `4bd93d2`

They had the same kinds and numbers of faults as today's, with 34 to 85 restarts of the client. Every cheat was punished
within 2 blocks that counted.

| seed | updates saved | closes | cheats | longest wait with a majority |
| --- | --- | --- | --- | --- |
| 9102 | 915,944 | 5,459 | 1,965 | 3.0 s |
| 9203 | 914,160 | 5,447 | 1,881 | 3.2 s |
| 9305 | 914,876 | 5,449 | 1,961 | 9.0 s |

On one busy machine, 12 storms, 6 sieges, the 33 odd traces and 4 runs of rival nodes (47,700 calls)
passed too. After a blackout with one capped disk, three replicas were trusted 1.4 and 1.7 s after the last start.

The three runs showed this, none of which breaks a promise:

1. **The alarm about `txospenderindex` was still raised for a healthy node**, 13 times. Five were a spender replaced
   between the two calls of a look-up, which `6ca4652` fixes, and eight a timeout, which still raised it.
2. **Updates waited up to 425 ms with three trusted replicas**, when one was catching up and a fourth had just paused.
   By the code, an urgent fetch goes to any peer heard within 500 ms, and holds its channels until it times out. A
   local trace with those faults saved nothing for about 0.45 s.
3. **Nothing was saved for 0.5, 1.0 and 1.6 s with three, five and four trusted replicas**, no loss and no slow disk.
   Each came within 3 s of a new writer taking over a backlog, and within 0.7 s of a replica's restart. One local try
   did not repeat it. The suspects are the requests for the points of 8,192 cold channels, which have no window, and late
   duties that fill a shrunken one.

## The runs of `b12e5a8`

They had 17 to 86 restarts of the client, and no majority for 71 to 104 s.

| seed | updates saved | closes | cheats | slowest penalty, in blocks that counted | longest wait with a majority |
| --- | --- | --- | --- | --- | --- |
| 9411 | 914,571 | 5,434 | 1,960 | 2 | 2.4 s |
| 9512 | 915,273 | 5,438 | 2,005 | 2 | 3.0 s |
| 9613 | 917,276 | 5,451 | 1,930 | 3, across the blackout | 2.6 s |

Each of those waits fell while the backlog of an outage drained and the client restarted. With a majority, nothing was
saved for at most 0.64 s from the start of the replica that completed it, and otherwise for at most 0.22 s.

The seeds were new, so the next table compares like faults and not the same ones.

| finding | fix | in the new runs |
| --- | --- | --- |
| 1 | `6ca4652`, `3933e94` | The alarm is in no replica's log. |
| 2 | `b12e5a8`, [after two wrong guesses](review.md#the-urgent-fetch-again) | 47 times the majority fell to three, one of them back for under 5 s. In 40, no update of the next second waited over 44 ms. The other seven had a capped disk among the three or had just had (3, up to 795 ms), a backlog (2, up to 1 s), or a replica that was still starting (2, 218 ms). |
| 3 | `59c7fbf`: it was [the requests for points](signature-duties.md#a-backlog-of-cold-channels) | Nothing was saved for over 200 ms 18 times. Twelve, of up to 635 ms, began with the start of the third replica, and were mostly its time to open the store. Six lasted 202 to 214 ms, under packet loss or as the client restarted. |

After a blackout three replicas were trusted 0.8 s after the last start, and 0.9 s with one capped disk. In the remaining run a
partition outlasted the starts. On one 8-core machine, 12 storms, 6 sieges and the 33 odd traces passed both checkers. Rival
nodes were not run: that machine lacked their Python packages.

Three things were new, and none breaks a promise. The two alarms each lasted under 2 s, as far as `status` showed.

1. **A rejoining replica raised the alarm for a close that matches no known state**, for 14 cheats with an old disk and for
   one with an empty, capped disk. By the code, the alarm needs only that a majority's view was merged. The HTLC history that
   comes with the view can be read only once the store has taken it, so the first reading probably missed it. That was not
   reproduced until [later](alarms.md). It matters because this alarm, if it stays, means a leaked seed.
2. **A replica asked for fee coins** twice, 1.1 and 2.3 s after its start, and no other replica did. The cause was not sought.
3. **17 cheats took all 3 blocks.** The cheater's second stages took the first, all five lost power 0.1 s later, and the
   second came 0.4 s after they started.

## The runs of `9909451`

The first false alarm came once more, from a replica that was rejoining on a capped disk after the blackout. The second did not.
Both were [fixed later](alarms.md). Nothing was saved for over 200 ms four times, for 273 to 477 ms, each beginning within 0.3 s of a replica's start. The
storms, sieges and odd traces were not run again.

The commit [stops a tail from lifting a deadline](simulator.md#three-failures-at-b12e5a8). It was read, and its price measured.

| question | answer |
| --- | --- |
| Is the hole closed? | Yes, for our commitment and for their unrevoked ones. Until a certificate, the saved state's deadline stands beside the tail's, both when a replica wakes and in the majority's view that decides. |
| Is anything left of it? | By the code, one case. `htlcs_due` skips a commitment of theirs whose revocation is known, and `Channel::revocation` also reads a checked tail. So a tail that carries the revocation still lifts the deadline of an HTLC that only that commitment holds. The secret is true, so harm needs a rival tail without it, and a cheat. It was not reproduced, and `close_due` looks only at our commitment. |
| Is the oracle's allowance wider than the fix needs? | No. `looked_from` falls only if the look showed the newest saved update as a tail, and then by one state, since `check_view` fails any older view. `close_due` is as it was before `d23481b`. |

**The price is easy to meet.** A trace gave 3,000 channels two HTLCs that expire in 25 blocks, removed them all within a second
while the client restarted every 47 ms, and then mined 36 blocks. Four plays closed 8, 70, 33 and 5 channels, all at the newest
state, which had no HTLC. Each had its last update answered within 11 ms of a restart. Six traces with up to three restarts, a cut
from the client, all five killed, or no fault closed none. The commit before was not played, so the cause is from the code: a new
writer has no receipt to send with the revocation, and saves a tail again only when it next updates the channel.

Both checkers passed those plays. This one takes their previous commitment as unrevoked until a second update follows, so its
"no needless close" cannot see them. On the separate machines, 330 of the 332 closes that nobody asked for had a due HTLC in the frozen state. The other
two had one only in the state before, and their last update had waited out an outage. Whether a receipt was lost there is not known.

## The run of `2351d23`

It had 43 restarts of the client and no majority for 105 s. Rival nodes passed twice. The storms, sieges
and odd traces were not run again.

- **An update waited 5.1 s with a majority**, and was saved just as that majority ended. A 14 s outage had just left a backlog, one
  replica was paused, another lost power, and the client restarted three times. One of the three that remained had just rejoined
  from an old disk. Saves fell from about 10,000 a second to 1,300, and then stopped for 1.0 s. The
  commit changes nothing on the path of an update. [A stall of the same shape](backlog.md) was later repeated, explained and fixed.
- Nothing was saved for over 200 ms eight other times, for up to 853 ms.
- A replica on the capped disk asked for fee coins 1.6 s after its start, for about 3 s. The other false alarm did not come.

The commit answers the case left open above. It and its test were read, not run.

| question | answer |
| --- | --- |
| Is that case closed? | Yes. `htlcs_due` now skips a commitment of theirs only for a revocation that came as a fact. A fact is checked against the saved state, is kept even if a tail holds the same secret, and survives every merge. |
| Does a saved revocation still lift the deadline? | Yes. A fact is dropped only once the saved state has the revocation, and that state no longer lists the commitment. |
| Does a penalty lose anything? | No. `Channel::revocation` returns what it did, so a secret in a checked tail still punishes a cheat. |
| What does it cost? | The same needless close as before, now also when the lost receipt is that of an update that carried the revocation. |
| Was a test loosened? | No. The old test's steps moved into a helper with the same assertions, and the new test shares it. |

The player sends every revocation as a fact too, so the run shows that nothing else broke, and not that the fix works.
Only the new test shows that: the simulator's `close_due` still looks only at our commitment.

## Two blind spots, closed

The checker passed a close for an HTLC that the last update had removed, and did not read the alarms. It now judges both, and no longer
takes a received HTLC as a reason to close. Seven odd traces leave crowds of tails.

| trace | needless closes at `b4c4929` | at `7231fb2` and `da3ca87` |
| --- | --- | --- |
| `tails-restarts` | 35 | none |
| the same, then a blackout | 22 | none |
| the same, then the client cut off | 3 | none |
| the same with two replicas down, which then change places with two others | 97 | none |
| a blackout, a cut or both, with no restart | none | none |

The project's checker passed all seven at `b4c4929`. The three without restarts have never failed, so they guard the fix and do not prove
it: a cut that loses a receipt mostly loses their revocation too, and then the close is right.

Records kept from before the fix to the alarms fail the new rule: `old-disk-cheat` with three unknown closes, and a storm with three calls for
fee coins while 262 to 393 were to spare. At `da3ca87`, 58 local runs and one on separate machines have no false alarm.
`old-disk-cheat` now says that it needs three trusted replicas, which is true.

## The runs of `b4c4929` and `da3ca87`

| commit | seed | updates saved | closes | cheats | no majority | longest wait with one | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `b4c4929` | 10501 | 913,199 | 5,475 | 1,949 | 68 s | 3.1 s | passed |
| `da3ca87` | 10602 | 913,927 | 5,439 | 1,993 | 59 s | 2.7 s | passed, after a fix to this checker |

In the first, the power cuts and partitions came 31 s later than drawn, and two kills were lost to that. Both longest waits fell while the
backlog of an outage drained.

**This checker first failed the second run**, for four broadcasts by a minority. The project's passed it. They
reached the chain together, 0.5 s after their sender lost power and 88 ms after that machine had begun to reset its peers' connections. The sender had
a majority until the cut, and the outputs that they spent were 15 s old. The checker asked who was up when a transaction arrived, and by then a
second replica was dead and a third paused. It now asks who was up when the sender last ran. That passes these four, and fails three doctored
records that it used to pass, such as a penalty from a replica that stopped before the cheat. The same record was judged again, as were
all the others. Before that it had been judged once with no faults in it, by a script's mistake, and both checkers found late closes.

| nothing saved for over 200 ms, with a majority | `b4c4929` | `da3ca87` |
| --- | --- | --- |
| The third replica was opening its store | 4, up to 437 ms | 6, up to 458 ms |
| 5% loss on a link that every majority needed | 1 of 230 ms, as a replica woke on a capped disk | 4, up to 331 ms |
| One of the three had a capped disk, and the client restarted | | 1 of 290 ms |
| TCP was still backing off after a partition | | 1 of 215 ms |
| Cause not known | 2, of 568 and 947 ms | |

Both of the last began under 0.5 s after a restart of the client, with the replicas idle and closes still taking 12 ms. In the first only three
replicas were up. In the second the network happened to lose what the client sent to its two nearest, so again three were needed. The first
guess was a timer in the writer, but a local trace with that restart and cut never stood still for 60 ms. One TCP stream that stalled would explain
both. The second run logged every stuck socket to find out, and had no such gap.

## The runs of `b2773e7`

Two runs on separate machines and 60 on one (seeds 11101 to 11120) passed, each at its first judging with the faults.
The two had 4-core replicas and 300 s of random faults each: 32 kills, 18 pauses, 10 partitions, 8 power cuts, 40 restarts of the client, a disk
at 100 operations a second, 5% packet loss and a replaced machine.

| seed | updates saved | closes | cheats | slowest penalty, in blocks that counted | no majority | longest wait with one |
| --- | --- | --- | --- | --- | --- | --- |
| 11101 | 914,068 | 5,445 | 1,962 | 2 | 55 s | 5.4 s |
| 11202 | 916,187 | 5,422 | 1,980 | 2 | 51 s | 5.0 s |

With a majority up, nothing was saved for over 200 ms 18 times: 12 while the third replica opened its store (up to 1,089 ms), and two each after a
heal with a capped disk (481 ms), as the client restarted in a backlog (233 ms), and under packet loss (206 ms).

**A review first found a hole in this checker.** A transaction that arrived over 5 s after its sender stopped left a negative time in which
to look for a majority. If the sender had been paused before it was killed, that time was counted forward from the pause, and an arrival 50 s late
passed. It now fails outright. Test: `a_send_that_arrives_long_after_its_paused_sender_was_killed`. All 62 runs were judged with the fix.

**The longest wait is no shorter than the [5.1 s of `2351d23`](#the-run-of-2351d23).** What [was fixed](backlog.md) is the stop of a second
within it, and that did not come again: once the third store was open, neither wait had a gap over 200 ms. The slow drain is left.

| | seed 11101 | seed 11202 |
| --- | --- | --- |
| longest wait with a majority | 5.4 s | 5.0 s |
| the outage before it, and its backlog | 2.9 s, 8,498 | 6.0 s, 17,556 |
| the gap while the third replica opened its store | 541 ms | 1,089 ms |
| meanwhile | Two rejoins, one from an empty disk. Two restarts of the client, and a power cut. | Two rejoins, from an empty disk and an old one. |
| claims pending on the busiest replicas | about 900 | 5,000 to 6,900 |
| saves a second after the gap: mean, and range over quarter seconds | 3,600, from 324 to 6,560 | 3,200, from 804 to 5,608 |

That is a third of the rate at which the local repeat drained, on half the cores. These machines also served rejoins and claims, but how their
CPU time was divided was not measured, so the cause is open. The kinds of gap above are read from the logs, metrics and sockets around each,
and were not reproduced. The two gaps of unknown cause at `b4c4929` have no like here: the longest after a restart of the client alone was 233 ms.

The script that puts the faults on the player's clock stopped on the second record, before either checker had run. It had matched the last two partitions
to gaps in the probes 109 s earlier. It now looks within 20 s, and found them 2.6 s late, on every link that they cut.

## Acts in place of random faults

The earlier runs on separate machines were driven by scripts that were not kept. The new faults also need long, exact overlaps, such as a reboot
after 30 s of absence, which random draws seldom make. So the procedure is now in `testing/audit/`, and its faults are acts in a random order. The price is less
chance overlap, and no slow disk or packet loss. The local storms keep the first.

Partitions used to be matched to gaps in the probes, which once picked the wrong gaps. Each link's silence now goes into the record as it was measured.

The checker became stricter in four ways: a hung disk does not count towards a save, nobody rejoins while three stores are lost, an earlier
writer's reads and closes are judged, and a replica may not exit by itself. It excuses a close while fewer than three disks can flush, and no penalty.

| `431f1e7` | seed 12201, 3,000/s | seed 12202, 30,000/s, short |
| --- | --- | --- |
| updates saved | 680,265 | 3,482,023 |
| cheats, and those late | 1,875, 1 | 1,868, none |
| closes judged, and those late | 14,994, none | 14,864, 2 |
| false alarms | 2 | none |
| longest wait with a majority | 1.6 s | 2.6 s |

No safety promise broke. On one machine, 6 storms, 2 sieges, the 40 odd traces and two runs of rival nodes passed, at `a169bea`.

1. **A penalty took four blocks that counted.** The cheater's second stages took the first. Nobody answered them in the 0.6 s before all five
   restarted on empty folders, and the second block that counted came 0.7 s after the third disk was back. The overdue penalty then bid 4.3 sat/vB,
   fees went from 2 to 50 a second later, and no estimate showed it. Nothing was lost. Seven more took four blocks if the one with five empty stores is counted.
2. **Two closes that were due within 2 blocks took 3.** The first block came under 0.6 s after the order, and fees rose five and twelve times after the last
   bid. With an exact estimate a replica bids again at once, so only a lagging one shows this.
3. **A replica in a minority asked for 105 BTC of fee coins**, twice. Its node's estimate was 50 times too high, and the median that it used seems to have been its own.
4. **At 30,000/s a backlog did not drain while the load lasted.** Beside blocks, claims and restarts of the client, saves ran at 21,000 to 29,000 a second with one
   replica paused, and 28,000 to 33,000 with five. Updates queued in the player for up to 117 s.

`ca915b2` then opened a penalty near its top when it gets only one block, and `6041a75` answered the third.

## The runs of `be3dabd`

The 30,000/s run (seed 12302) is in the next section. The 3,000/s run (seed 12301) saved 676,475 updates, broke no safety promise,
and punished all 1,850 cheats within 3 blocks that counted. Four took a fourth block, if those of a reorg and with five empty stores are counted.
Its longest wait with a majority was 2.2 s. On one machine, 6 storms, 2 sieges, the 40 odd traces and two runs of rival nodes (33,325 calls) passed.

- **Each run had one late close**, due within 2 blocks. At 3,000/s it was first sent 1.6 s after its freeze, just too late for one block, and fees went from 2 to 120 before
  the next. At 30,000/s it was ordered during the blackout, sent within 0.4 s of the last replica's return, and not bid again while later closes of ours filled two blocks.
- **One wild estimate can still raise an alarm.** With a zone dark and a third machine just rebooted, two replicas said that the wallet was 109 and 141 BTC short
  for the pending HTLCs. One had the estimate that is 50 times too high, and the other none. The checker does not judge this alarm.
- **At 30,000/s two acts ran together.** The last two machines came back from the blackout 3 s late, and the sleeper was paused 0.2 s after that. So nobody was trusted
  for 62 s, as the promises say, and that run had no reboot beside an excluded replica. Penalties went on.
- The project's checker, which is not given these faults, called one close needless at 30,000/s. An HTLC of ours was 17 blocks overdue until 3 s before the channel was
  reported closing, and the commitment went out 19 s later, behind the mass close. That checker looks back 5 s from the broadcast.

A change to the client's report of a refused close followed, so the 3,000/s run and the rival nodes were repeated at `aae7a8a` with new seeds. That run's late close
confirmed in its second block, and a reorg 12 s later undid it. Fees had risen to 50 meanwhile, the next block came 1 s after the reorg, and its child went out 0.4 s after that.
The checker counts blocks on the final chain, and was left strict. One machine came back late from the blackout and lost its turn to fill its disk, so four were full and not five.

## The runs of `aae7a8a` and `be3dabd`, side by side

These are single runs on six 8-core virtual machines, in three zones 2.5 ms apart. Each tests 16 of the checker's 22 promises.
Both kept 15, and had one late close. The two commits differ only in how the client reports a refused close.

| | 3,000 updates/s | 30,000 updates/s, `--short` |
| --- | --- | --- |
| commit, seed | `aae7a8a`, 12501 | `be3dabd`, 12302 |
| power cuts that dropped unflushed writes | 13 | 10 |
| disks unmounted, full, hung | 10, 7, 5 | 5, 3, 2 |
| pauses, partitions, restarts of the client | 5, 3, 18 | 3, 3, 31 |
| updates saved | 650,771 | 3,363,248 |
| revoked broadcasts, lost saves, saves or broadcasts by a minority | none | none |
| cheats punished within 3 blocks of any three being connected | 1,787 of 1,787 | 1,661 of 1,661 |
| closes in time | 14,924 of 14,925 | 14,919 of 14,920 |
| longest wait of a sent update with a trusted majority | 3.0 s | 3.2 s |

Rival nodes test the other six promises. Two runs at `aae7a8a`, with 40,804 calls, kept them. At `be3dabd`, 6 storms, 2 sieges and the 40 odd traces passed on one machine.

- **A close that is due within 2 blocks can take 3.** One confirmed in time, was undone by a reorg, and missed the next block after a rise in fees. The other was
  ordered in a blackout, and then waited behind two blocks of our own later closes.
- **At 30,000/s a backlog does not drain until the load falls.** Beside blocks, claims and restarts of the client, five healthy replicas saved about 24,000 a second
  before the first fault, and about 30,000 from a backlog. Updates queued in the player for up to 155 s.
- **The 30,000/s run had no reboot beside an excluded replica.** Its sleeper was paused before the blackout's rejoin could end, so nobody was trusted for 62 s.
- **One wild fee estimate can raise a false alarm** that the wallet cannot pay for the pending HTLCs. It was seen in [another run](#the-runs-of-be3dabd), with
  two replicas away and a third just rebooted. The checker does not judge that alarm.

## Stalls, and an operator

Both checkers had learned every wait of the design, so a stall of 20 s came out as "kept". Failing every such wait was no option, since no rule can
shorten the one after a blackout. They now measure a stall from the clients' record alone, beside any three connected replicas, and only then ask whether safety
needed it. The first limit that I considered was on each update's own wait, but a backlog makes that long while the cluster works at full speed. So a stall is a time with no save at all.

A lost disk used to excuse a penalty whenever the other two had been away, though they may have left with the revocation. It now counts from when that was saved.

`replace` needs a person who knows which disks are gone, so the player's machine plays one. It answers `status`, except in acts that still hold a disk to put back. The record
has those times, and a save that needed an empty store during one breaks the majority's promise. Four acts are new: a short absence, a planned repair, a third bad disk and two dead disks.

In a trial on one overloaded machine a rejoin took over the 3 s between two acts, and the next act cut off the zone that it needed. The cluster then rightly waited for 67 s,
through two acts that tested nothing, and the checker, which allows a rejoin 2 s, called that broken. The checker is unchanged, and the acts are now 8 s apart.

## The runs before 0.3.0

The first run with the operator's acts was of a build from shortly before `eea51c1`, at 3,000/s with seed 13005. It saved 1,330,029 updates, punished all 1,897 cheats and kept every safety promise. Two verdicts were broken.

| verdict | cause | now |
| --- | --- | --- |
| 9 of 14,972 closes were late | The five that I followed were due within 2 blocks, and went out at 62 sat/vB against a going rate of 50. Then 10,000 closes with 6 blocks to go bid 71, and filled five blocks. A claim that beat the going rate was queued behind every unsent one, so its sender did not raise it for 10 s. | `af1fd10` orders that queue by deadline first. |
| 13 penalties were over their budget | The three that I followed were no penalties. A reorg had put a cheat back in the mempool, and an anchor child paid the going rate for it. The checker saw 24,050 sat paid to take 330. | The checker holds such a child to twice the going rate for both transactions, and all 13 pass. |

A run at 30,000/s followed, at `eca7133` with seed 13002. Its machines saved about 18,000 a second, and 6,372,130 in all. It kept every safety promise, and broke two deadlines.

| verdict | cause |
| --- | --- |
| 18 of 1,562 cheats had an output taken after the third block | In the five that I followed, the cheater's second stage split the penalty, and left HTLCs of 20,000 to 35,000 sat to pay for themselves. Such a claim keeps a third of its budget back, so it bids little over the going rate. Two missed a block in which that rate went from 50 to 120 sat/vB. Three bid 126 just after 10,000 of our own closes had begun to fill the blocks. All were taken within 5 blocks. |
| 25 of 14,916 closes were late | The three that I followed were ordered within 2 blocks during the blackout. The rejoin took 3.4 s, and fees went from 2 to 120 just before the freeze. |

Both runs were repeated with the same seeds at `35a11ac`, and [the section on 0.3.0](#the-runs-of-030-on-separate-machines) has their figures. The one at 3,000/s passed, with no late close. The one at 30,000/s had 51 late cheats
and 23 late closes. The late revoked outputs held 20,000 to 40,000 sat each. I did not find out why there were more than before. One balance of our own was swept in the fourth block, across the last blackout.

The replay's own checker, which knows of no outside fault, called one close of that run needless. The channel had held an overdue HTLC until a second or so before it was sealed, and its commitment went out 14 s later, after an outage.
It also counted a fourth block for 4 cheats of the run at 3,000/s, which the audit's rules for counting blocks do not.

The traffic used to start by itself, and the faults had to be started within 30 s of it. The player now holds it until the start file appears.

The upgrade check first had a few thousand updates, which never left the old release's log, so it would not have touched the move of history. A run of 750,000 more left seven files, and
the old releases merge at eight. With 1,100,000 the history is merged before the upgrade.

## The runs of 0.4.0, on one machine

These ran at 916600e, with 3,000 updates a second over 40,000 channels. After it, two small fixes were undone, and the LDK guard's check of adopted peers changed. Each machine of the acts was an address on loopback, with an ext4 of its own that a power cut shut down unflushed.
The acts were 3 s apart, with 16 power cuts, 27 kills, 5 pauses, 43 cut links, 8 full and 5 hung disks, 14 empty starts, 3 restores and 23 restarts of the client.

| run | cores | verdict | updates saved | closes in time | cheats in time |
| --- | --- | --- | --- | --- | --- |
| all acts, seed 13005 | 16 | **every promise kept**, with 13 stalls of 105 s in all | 1,108,505 | 14,970 of 14,970 | 1,832 of 1,832 |
| the same | 8, saturated | **safety kept, closes late** | 1,065,227 | 9,933 of 14,959 | 1,800 of 1,800 |
| a pause, two kills and 10,000 closes | 16 | every promise kept, at a p99 of 31 ms | 271,306 | 10,020 of 10,020 | 60 of 60 |
| the same | 8, saturated | every promise kept, at a p99 of 5.8 s | 271,320 | 10,020 of 10,020 | 60 of 60 |

- If untrusted replicas count too, 57 closes and 13 penalties of the first run were late.
- **A close that is due within 2 blocks can be late** after a blackout, while thousands that reorgs have undone are sent again and fees jump. At bcca9e9, with `--short` and 300 updates a second, 34 of 15,043 were, most by 2 to 5 blocks.
- The [upgrades](../testing/audit/README.md#across-an-upgrade) from all three releases lost nothing. While 0.3.0 rolled under 3,000 updates a second, the longest wait was 69 ms.

## The runs of 0.3.0, on separate machines

These are single runs of commit `35a11ac`, each on six 8-core virtual machines that shared their hosts with other work. No delay was added, and a round trip between such machines took 2 to 3 ms.

| | 3,000 updates/s | 30,000 updates/s offered, `--short` |
| --- | --- | --- |
| seed | 13005 | 13002 |
| verdict | **every promise kept** | **safety kept, two deadlines broken** |
| power cuts that dropped unflushed writes | 16 | 10 |
| disks unmounted, dead, full, hung | 12, 2, 8, 5 | 7, 2, 3, 2 |
| pauses, partitions, restarts of the client | 5, 3, 25 | 3, 3, 34 |
| updates saved | 1,329,509 | 6,479,819 |
| revoked broadcasts, lost saves, saves or broadcasts by a minority | none | none |
| cheats punished in full within 3 blocks of any three being connected | 1,894 of 1,894 | 1,539 of 1,590 |
| closes in time | 14,965 of 14,965 | 14,859 of 14,882 |
| closes that were late if untrusted replicas count too | 44 | 100 |
| stalls beside a connected majority | 12, of 107 s in all | 6, of 63 s in all |
| longest wait of a sent update with a trusted majority | 2.4 s | 5.7 s |

- **The machines did not hold 30,000 updates a second.** Five healthy replicas saved about 20,000, so updates queued in the player for up to 294 s.
- **Small revoked HTLCs were taken late.** In the 51 late cheats, each revoked output that was late held 20,000 to 40,000 sat, with fees at 120 sat/vB. Every cheat was punished in full within 7 blocks.
- **Closes that were due within 2 blocks were late.** Those that were traced had been ordered in a blackout, and fees jumped as that ended.

Today such a penalty bids past our own closes, and such a close heeds the last block. The runs have not been repeated with those rules.

At the same commit, both [upgrades](../testing/audit/README.md#across-an-upgrade) lost nothing. The longest wait of an update was 0.03 s while the replicas rolled from 0.2.0, 0.17 s while the gateway was
replaced, and 0.8 s across the upgrade from 0.1.0.

## The tests, from `4bd93d2` to `b12e5a8`

They were read, not run. No limit, timing, workload, seed or assertion was loosened. `traces/`, the project's verdicts and
`testing/mutants/` did not change, and all 81 mutants still apply.

| change | judgement |
| --- | --- |
| The theft in the form of a cooperative close now shows the funding script | Its assertions are the same. A spend without that script now ends an unused channel that the peer funds, and no real chain takes such a spend of a true funding output. The old input passed only on a chain with no script checks. |
| The test for two hung disks | It is new. Its limit went from 500 ms to 1 s before it was first committed, when the code took 567 ms, and that was a limit fitted to a result. `b12e5a8` fixed the wait, and lowered the limit to 50 ms with the same workload. |
| This checker's longest wait leaves out the steps that resolve HTLCs | It is a figure, not a verdict. The checker's verdicts only became stricter. |

## The tests, from `8831932` to `4bd93d2`

No limit, timing, workload or seed was loosened, and neither `traces/` nor any verdict changed. Three changes needed a
second look.

| change | judgement |
| --- | --- |
| A read of history no longer has to check the spare segments | It follows `fe26e83`. History is still checked before it is read and the spares before any vote, and a new test covers the read. |
| The golden store was rewritten under the same format version | The test no longer shows that a store from before `6588a7e` can be read. Nothing had been released. |
| A harmless mutant went with the code that it edited | Its successor must be caught, which is stricter. |

## Wrong guesses

- The first storms rebooted replicas so often that the cluster spent most of some runs rightly waiting for all
  five. They tested little, and the generator now seldom leaves three unproven.
- The first verdict on the separate machines showed 59,955 saves by a minority. The record was wrong: padding
  the faults' times had put one start before the power cut that it followed, so the replica seemed to stay off.
  The faults now keep the order in which they were made, and the same record was judged again.
