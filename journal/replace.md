# A lost store counts on the operator's word

## The problem

A zone was down while a channel moved on. After a blackout, two of the three replicas that held the update started without their disks, and the third had
lost it silently: by a restore, or by one zeroed block. The five were compared, two stores counted as lost and three as whole, and the cluster published a revoked
commitment with `status` saying SERVING. This was reproduced on real processes at 8304a1b.

[Births](births.md#what-cannot-be-had) had shown that no automatic rule can tell this from two dead machines, and had kept the recovery and named the exception.
The mistake was to stop at *automatic*. Two unmounted disks are an ordinary accident, and somebody can go and look.

## Options

| rule for a comparison of all five | a revoked signature takes | a blackout that kills a disk |
| --- | --- | --- |
| up to two lost stores count | two unmounted disks and one silent one: 5 steps in the model | recovers by itself |
| no lost store counts | three silent disks | stops the cluster for good |
| the node must confirm | three silent disks and a node that has forgotten | waits for the node, and so do HTLC claims |
| **a lost store counts after `replace`** | a wrong `replace`, or three silent disks | waits for the operator |

In a trial of the last rule, the simulator's seeds that aim at this went from 82 failures in 1,532 to none in 11,209.
The model holds in 10,358,728 states with three rollbacks and one rebuilt store. It needs two assumptions, and dropping either gives a run of 7 or 5 steps.

One lost store needs the word too. Beside two silent disks it is the same loss, and a blackout restores from backups in pairs as easily as singly.

## Where the word is kept

- **In the store.** It would outlast a restart, and come back with a backup of that store. Rejected on paper.
- **In memory, for the replica.** The model then signs a revoked state in 9 steps (`replace-one-store`): the word for one empty store is taken for the next.
- **In memory, for one run, until its rejoin ends.** Kept. The request names the run, so a late copy does nothing. The price is a second `replace` if that process restarts during its rejoin.

## Knowing more against a disk

- **Peers now hear of a rejoin as it ends.** Before, they heard only with a later one, so a backup from before a machine's last reboot could be silent for months.
- **A store is inspected before it listens.** I first held back its pages until a deferred inspection had passed. The pages were the only reason to defer, so the deferral went instead.
- **An exposure is one record.** The evidence and the verdict were two, and a crash between them would have left a store that agreed with its peers.

## The first release's hidden stores

0.1.0 formed a cluster on any five empty stores, so mount points may hide five stores that have the same birth 0 as the real ones. Started together they served, and the first
real disk to return gave them a stale record to close.

| option | why not |
| --- | --- |
| Treat a first-release store with no channel as empty | A real cluster may have none yet, and a hidden one may have some. |
| Draw a second identity when all five are upgraded | The first start after the upgrade may already have some disks unmounted. It also needs a round, and a head that 0.2.0 cannot read. |
| Compare the current vectors | A backup shares no life with them once every machine has rebooted. |
| **Compare the current vectors, and else the vector at the upgrade** | Kept. Incarnations are random, every message carries them, and only an old backup needs the second step. |

A writer could still have carried one cluster's vector into the other, which would have made them kin. So a relayed vector must pass the same test.
Stores that had already mixed under an earlier release stay one cluster. A hidden store that 0.1.0 rebuilt from real peers is an old copy, and is exposed like one.
