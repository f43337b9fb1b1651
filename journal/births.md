# A cluster is born once

## The problem

Replica 0 stopped while an HTLC was pending, and the channel moved on. After a blackout all five started before their disks were
mounted. Five empty stores were, by design, a new cluster, so they trusted each other. The stale disk came back first and rejoined from
four trusted peers, who copied its record. Its HTLC was overdue, so they froze the channel and broadcast a revoked commitment. Nobody had
given an order. This was reproduced on real processes at c3ff13a.

The design had been proud of it: "there is no bootstrap flag to misuse". But five empty stores are the same input whether the cluster is
new or its disks are missing. Only someone outside can say which.

## How a million seeds missed it

The simulator and the model both took the fault model as a precondition. `may_lose_disk` dropped any fault that would have made a third disk
bad, and the model's `TwoBadDisks` did the same. So a store was never empty beside two others except at time zero, when there was nothing to
lose. Neither had a disk that leaves and *returns*: a lost disk was gone, and an old one was a backup. More seeds could not have helped.

The signs were there. The mutant `rejoin-after-three-lost` was listed as missed by the simulator. And the simulator had found that a new
cluster can look like three lost disks. We mended that as a fault of progress, with a special case, and did not ask whether three lost disks can look like a new cluster.

The promises said "the cluster stops and raises an alarm" for three empty disks. That was a promise past the fault model, and no search tested it.

## Options

The second model (`testing/model/src/disks.rs`) makes a round one step, and wipes and swaps disks without limit. Each row is a rule dropped from the final design.

| design | shortest run to a revoked signature | what happens |
| --- | --- | --- |
| the old rule (`born-once`) | 8 steps | five empty stores form the cluster again |
| a bootstrap command, and births that mix (`births-apart`) | 9 | a second bootstrap, and the stale disk rejoins it |
| births kept apart, with the same keys (`keys-of-birth`) | 8 | the node opens its channel again on the new birth, which will sign state 0 |
| any empty store may finish a bootstrap (`only-founders-are-whole`) | 5 | three wiped stores pass for the rest of an interrupted one |
| only empty stores count as lost (`expose-replaced-disk`) | 7 | a replaced disk returns beside two empty ones |
| all the rules | none in 86,638,657 and 5,173,458 states, before exclusions joined the model | |

### Who draws the birth

Only the last of these was built. The others failed on paper.

- **The command draws it, and sends it to each.** After a crash, a repeat finds some stores born and some empty. It cannot tell that from a
  cluster that has lost three disks, and completing it is the fourth row above. So each empty store has a name, and a founding lists five names.
- **The birth is the hash of the five names.** Repeats and rivals then agree. But five machines put back to images from before the bootstrap would get the same birth again, with the same keys.
- **Replica 0 draws it, once, and the named stores follow.** There is one decision and one flush, and the command has nothing left to finish.

The command remembers nothing, so it cannot refuse a second bootstrap on five empty stores. A file in the operator's bundle would help only on
the machine that ran the first. The second birth is made harmless instead.

### Keys

A node that remembers the birth is not enough: its bundle may be read-only, or come from a backup. With the birth in the key derivation, the old
counterparty's signatures fail on the new birth, and the secrets that it releases are of other commitments. The price is that the seed alone no longer
gives a channel's keys. It never quite did, since the channel's random id is needed too, and whoever has the ids has the birth.

The server replaces its signer when the agreed sweep address changes. A replacement that was not bound to the birth would have signed with the wrong keys, so the two share one cell.

### Disks that return

A disk that was replaced and comes back is an old copy, and it gets there by an ordinary mistake: a mount that fails once and works at the next boot.

- **Count it as lost if a peer knows a higher incarnation.** Rejected on paper. A ping carries an incarnation before it is flushed, so two blackouts
  in quick succession would mark three good disks as lost, for good.
- **Mark the replica when an empty store starts in its place.** Rejected on paper. A replacement that never voted would condemn the real disk.
- **Mark it once the replacement has a quorum of pages, and before it votes.** Kept. It costs a lost store one more round of pages. A plain reboot pays nothing.

A witness is evidence too: a store that stops short of the witness of its own incarnation is old for certain, and now counts as lost. A witness of any other
incarnation proves nothing. After a bootstrap by mistake, all five real disks come back under the second birth's witnesses.

### Empty stores and penalties

An empty store that ignores everyone until it has a birth would have broken a promise: two replicas and an empty one can punish a cheat, and two peers are too few
to give it a birth. So it answers pings, and the look that doubted replicas may join.

## The wider simulator

An eighth of the seeds now leave the fault model. With the old rule put back as a mutant (`born-by-themselves`), seed 20 fails: a rejoin ends
without what was saved. With the new rules, 20,000 seeds passed at babe93c.

I expected random swaps to reach a replaced disk that returns beside two empty ones. Its mutant survived 400 seeds, since two replicas must
also miss the same update. With that sequence as a fault of its own, seed 26 catches it. Four mutants are caught only by directed tests.

## What cannot be had

The aim was: no revoked signature unless *three* disks are silently rolled back. The model refutes that in five steps (`no-silent-third-disk`). An update is
saved on three replicas, two of them are wiped, and the third is rolled back across a reboot. Every byte on every disk is then what it would be if the update had never
been sent, and two machines had been replaced after a blackout. A rule that stops there also stops, for good, after any blackout that kills a disk. By the same argument,
one silent disk could be met only by refusing that recovery. We kept the recovery, and the promise named the exception: three bad disks, of which at least one is silently old. That recovery has since come to need [the operator's word](replace.md).

The node holds the missing evidence, since it knows each channel's newest state. A rejoin that must hear from the node would close the gap, and would
stop HTLCs from being claimed while the node is down. It was not tried.

Two clusters that formed under disk format 1 with one seed both have the birth 0. [Their incarnations](replace.md#the-first-releases-hidden-stores) tell them apart.
