# Doing without absent replicas

## The problem

In 660 s of random faults on separate machines, c3ff13a saved nothing for 80 s in which a majority was up and connected. A rebooted replica
needed three trusted peers or all four, so one machine in repair and a one-second power cut in a zone stopped four running replicas.

The goals were to save within 2 s of a zone's return with one machine away, and of a reboot with a zone away, once the absence had lasted 30 s.
Under random faults the stalled time was to fall to a quarter. The first two are met. **The third is not: it falls by a tenth under short faults, and by two fifths or more around long absences.**

## The rule

[The protocol](../docs/protocol.md#absent-replicas) has it. Three choices made it small.

- **There is no agreement.** A retired incarnation is the same counter with the highest random half, so all who retire one life pick the same number, and the crash vector does the fencing.
- **An exclusion is one replica's own claim**: it has copied from a majority since the retirement, and has not helped the absent one since. A rejoin needs two such claims.
- **Readmission is an ordinary rejoin.** Its three peers meet any two.

My first draft ended an exclusion as soon as the absent replica's new incarnation was heard. Then a replica that came back and could not finish would have
destroyed the exclusion that another needed. So it asks for readmission only once its pages would be a quorum.

Reading the code found one hole that the model cannot see. A replica wrote the merged vector in one record and its doubt in the next. A crash between the two
would have left it trusted in a retired life.

## The model

With every page a step of its own, one retirement and two restarts did not finish in 40 s, and a dropped rule took 14 million states to depth 10. Taking most rejoins and exclusions in one step brought
that search to 232,960 states. One retirement, three restarts and one slow poll also hold, in 146,437,369. Only `exclude-while-retired` needs a slow one. Nine dropped rules each lose a saved vote, in 6 to 11 steps.

Past the fault model, I expected a rejoin from two trusted peers to be as safe as one from three. It is not, for a lost store. Only two peers then know of the replacement. Unplug
both, let the replaced disk return, and the cluster signs a revoked state in nine steps, with no disk rolled back (`lost-store-asks-three`). That search used to assume away every
silent disk, which would have hidden this. It now does so only after a rollback.

## Facts

Doubted replicas counted towards saving a fact. That cannot stand beside a reboot with a zone away:

1. B, D and E exclude A and C.
2. The partition moves, and B starts on an old disk. A, C and B save a fact. To them it looks as if D and E had just left and B had rebooted.
3. The partition moves back, and B is rolled back again. To D and E it looks like a reboot with a zone away, so B rejoins without the fact.

The model found a shorter run that needs no exclusion (`only-trusted-save-facts`). A doubted replica answers in an incarnation that no quorum knows, loses its disk, and takes a lower one.
So a doubted replica still keeps a fact and punishes with it, but the call ends as unknown. No update can be saved in that state anyway.

## The price, and why no design avoids it

A rejoin from D and E is safe only if no readmission can miss both. So an excluded replica that returns to B and C alone must wait, though the three are a majority
and it has lost nothing (`readmit-by-quorum`). If it did not, B and C could save with it, lose their disks, and rejoin from D and E. That is exactly the zone's power cut that was to be survived.

## The delay

`examples/outages.rs` in `testing/sim` runs the real replicas for 20 plans of 600 s in each row, and the plans are [below](#the-plans). With no exclusion, the rule is c3ff13a's.
Each figure is the share of the time with a connected majority in which nothing was saved.

| plans | no exclusion | 25 s | 2 s | 0.5 s | 25 s, or 2 s after a reboot |
| --- | --- | --- | --- | --- | --- |
| overlapping short faults | 8.3% | 7.6% | 5.0% | 4.9% | 5.6% |
| long repairs, with short faults | 21.8% | 12.0% | 11.0% | 10.1% | 11.0% |
| long partitions, with short faults | 19.8% | 12.0% | 11.0% | 10.1% | 11.5% |
| a partition that moves between zones | 0 | 32.7% | 51.5% | 53.2% | 32.7% |

Any delay is safe, and below 2 s there is little to gain. I had expected the price to be rare. In the last row it is most of the run, because a replica that returns to two peers
stays excluded through the following moves too. That row needs the next zone to go within a rejoin's time of the last one's return, as a botched change to a network or a hasty rolling restart would do.

A single delay of 3 s was built first (29229ff). An exclusion pays only if a machine reboots, so the last column came next (65a8888): 2 s for ten minutes after a reboot, and otherwise 25 s.
It kept most of the gain. But after one reboot a plain rolling pattern, with two away for a few seconds and one returning as a third leaves, stopped a cluster that c3ff13a kept serving. The LDK node's failover test
met just that. The gain was two points on a goal that is missed either way, so the delay became 25 s, as long as the 30 s goal allowed. [That goal was a mistake](#ten-minutes).

A refused connection looked like a better sign than silence, and was not built. It shows a running machine, whose replica will come back with its witness: the very case in which exclusion costs.

## On real machines

Five 8-core virtual machines in three zones, 2.5 ms apart, ran 65a8888 at 3,000 updates a second over 40,000 channels. A power cut killed the process, dropped its unflushed writes and
took its witness. The operating system kept running. One run of 255 s had each case three times, each after an absence of 30 s. That commit used the 25 s delay only in the first of the six, and 2 s afterwards.
The times are from the start of the last process until a surviving replica's count of saved updates rose again, sampled every 20 ms.

| | saving again after |
| --- | --- |
| one machine is away, and a zone loses power | 0.57, 0.61, 0.35 s |
| a zone is lost, and a third machine loses power | 1.00, 0.95, 1.40 s |

All 766,201 updates were saved, and the checker found nothing. Random faults were compared only in the simulator.

## Why not a quarter

I counted stalls in a throwaway calculation of who is trusted, with no messages, over 60 plans like the first row's and a delay of 3 s. It gave 7.8% with no exclusion and 5.1% with it, close to the simulator.
The largest part of the rest, 1.8 points, is an excluded replica that returns to two trusted ones. Other rules, none of them modelled or built:

| rule | stalled |
| --- | --- |
| the rule as built | 5.1% |
| also: with one excluded, the other four rejoin together however many are doubted | 5.1% |
| that, and with two excluded one trusted peer is enough, so a readmission needs all three | 8.0% |
| that, but only if the one peer is the replica that has a zone to itself | 5.6% |
| with two excluded, one trusted peer may readmit. This is unsafe | 4.6% |

Each peer that a rejoin can do without is one that a readmission must reach, so these only move the waiting. Going much lower would take trusting a disk across a reboot.

## Ten minutes

With 25 s, a plan of rolling stops and partitions stalled a connected majority on separate machines for 30.6% of the time, against 0.1% with no exclusion. The table above had shown that price, and the goal had
been allowed to outweigh it. Pauses, partitions and upgrades are short and keep the memory. Repairs are long and end in a rejoin anyway. So **the default is 600 s**, and `quorumwatch exclude` covers a planned repair at once.

| plans | no exclusion | 600 s | 25 s |
| --- | --- | --- | --- |
| a partition that moves between zones | 0 | 0 | 34.7% |
| repairs of 1 to 2 hours, and a short fault about every 15 minutes | 36.1% | 18.5% | 16.6% |
| repairs of 1 to 3 minutes, and a short fault about every 30 s | 21.8% | 21.8% | 10.9% |

The long delay keeps nine tenths of the gain on long repairs, and none of the price. It does not hold if faults are dense. My first long plan had a short fault every 30 s, and there 600 s was no better than no exclusion:
98.1% stalled, against 23.3% with 25 s, in 3 plans. A reboot in the first ten minutes stalls the rest of the repair. That run also started the delay again at each moment without a majority. It now only pauses,
which by itself took the last row's 25 s from 12.0% to 10.9%, and the first row's from 32.7% to 34.7%. The dense plan was not run again.

## One replica voiding the others' votes

Every new incarnation voids all votes in flight, and two things made hundreds of them.

**A cut-off replica that the node still reached** was told of its retirement, took a new life, had that carried back, and was retired again: 700 lives in a minute. The writer now ignores the vector of a replica that does not serve,
and the same run takes 2. A writer of 0.2.0 still carries it, so a doubted replica also ignores relays, and each new life gets the whole delay.

**A disk image booted beside its replica** outbid it without end, and 7 to 9% of updates were saved within a second.

| option | verdict |
| --- | --- |
| Limit how often peers take a new life | It also slows a replica that really reboots, and lets the twins take turns. Not built. |
| Have the outbid process wait | It does not say which should win. Kept only for an address that leads to both. |
| **Believe the process that answers at the address** | Kept. The image run takes no new life, and saves all 87,020 updates within a second. A reboot costs one more round trip. |

## Thin lines and full disks

At 10 Mbit/s, 10 MB never arrived: 42 MB crossed the line in 34 s for under half the channels. Pongs queued behind the copies, so peers looked dead, pages were voided, and every late answer was asked for again.
Timeouts that learn were the first idea, but a peer that was down teaches them the wrong thing. Counting the bytes of an unfinished answer as a sign of life needs no estimate, and the rejoin then took 9 s and 10 MB.
At 2 Mbit/s it still sent 24 MB, because requests timed out in the gap between two frames. With that gap covered it sends 12 MB in 48 s.

A full disk that rejoined copied until its reserve was gone, and could then flush nothing. Forbidding all copies would stop a blackout's recovery on five full disks, which differ by the updates that were in flight.
So it copies nothing while three peers have room, and otherwise only a page that lacks at most 1,024 updates.

## The plans

These ran before the marks, with one channel and 20 ten-minute plans a row. The last row has 8 plans of four hours (`long-repairs --seeds 8`). Short faults are crashes, power cuts, pauses and partitions, of a machine or a zone, for 1 to 30 s.

| plan | with no exclusion | by default | with `exclude_after_s = 25` |
| --- | --- | --- | --- |
| a short fault about every 10 s | 8.3% | 8.3% | 7.6% |
| one machine or zone after another is down for 1 to 3 minutes, and a short fault comes about every 30 s | 21.8% | 21.8% | 10.9% |
| the same, but they are cut off | 19.8% | 19.8% | 10.9% |
| one zone after another is cut off for 1 to 60 s, each at the instant at which the last returns | 0 | 0 | 34.7% |
| one machine or zone after another is down for 1 to 2 hours, and a short fault comes about every 15 minutes | 36.1% | 18.5% | 16.6% |
