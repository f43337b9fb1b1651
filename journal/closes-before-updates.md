# Closes and penalties ahead of updates

## The problem

A thousand nodes offer 7,000 updates a second for 8 s to replicas with one core each. Amid that, 1,000 channels are closed and 50 are cheated on, with blocks 3 s apart.
Freezes already went first at the workers. Yet they took up to 37 s, no close confirmed, and up to 41 penalties were late. With 83 nodes, the slowest freeze took 0.3 s.

## The steps

On a calm 32-core EPYC, with each replica pinned to one core:

| build | slowest freeze | closes confirmed | cheats punished, of 50 |
| --- | --- | --- | --- |
| 0.6.0, three runs | 36.4 to 36.7 s | none | 30 to 50, in 6 blocks |
| peers on a thread of their own, three runs | 4.2 to 29.9 s | all, in 2 to 4 blocks | all, in 2 |
| and signatures give way to reading, three runs | 1.2 to 2.1 s | all, in 2 | all, in 2 |
| and, as a trial, every writer always repeats one duty at a time and pings every 400 ms in a long call | 0.8 to 1.0 s | all, in 2 | all, in 2 |
| or quiet writers repeat less only while duties are slow, and ping every 200 ms | 1.1 to 2.5 s | all, in 2 | all, in 2 |
| **the same, with pings every 400 ms** | 0.8, 0.9 and 2.5 s | all, in 2 | all, in 2 |

**One thread read every socket.** A peer's socket, and the replica's messages to itself, each got one turn among a thousand. A freeze needs four round trips, and each broadcast one more.
Now the nodes' writers have that thread to themselves.

**That moved the wait to the order itself.** The closes now got their share of the core, and the writers' thread was left a sixth of it. Its round grew past the 2 s at which a node hangs up, and handshakes took another eighth.
We had expected rival freezes to be the second cause. They need no change once a round trip is short.

On three cores for all five replicas, with 500 nodes and 500 closes:

| trial, each by itself | connections dropped in 14 s |
| --- | --- |
| none | 5,190 |
| writers repeat one duty at a time, and space their pings out | 4,104 |
| workers always at nice 7 | 34 |
| **updates' signatures at nice 10, only while a round takes over 100 ms** | 0, and the slowest freeze took 0.6 s |

Workers that are always nice would lose their core while they hold the replica's lock, and would give way to any other program on the host. A worker cannot get its priority back either. So it hands only the computing to a low thread, and only while the reader is behind.
At first any long round counted. On a machine that other programs had filled, that only handed them the workers' share, so it now takes 128 connections too.
Pausing the workers would do the same on one core, but would also pause them on many, where that gains nothing.

The trial's thrift would have a quiet node wait 2 s for one slow replica in a calm cluster. So only a writer for which every replica is slow is thrifty.

At 3,000 updates a second over 40,000 channels, with a pause, two kills, rising fees and 60 cheats, one run on 32 cores had all 10,000 closes in six blocks, at 1.03 times the least fee. Its slowest freeze took 1.0 s.

## Work that need not be done

| change | gain, by itself |
| --- | --- |
| The sender tells the others its child's txid, and the watch for withdrawals skips the coins that claims hold | 10,000 closes had over 50,000 transactions read back from the mempool, and now under 20,000. We had blamed the deputies, but 43,690 of them were that watch's |
| A busy sender gets one helper in a last block, who starts from the far end | Four raced each other for the same claims |
| A close takes no coin from its own node's equal | [4,108 children for 1,200 closes](bugs/close-pays-for-coins-that-are-gone.md), and now under 1,400 |
| HTLCs with over 162 blocks left are running sums | A short wallet's ledger took 114 ms before each plan with 40,000 channels, and 3.1 s on a starved machine. It now visits only the closing and near ones |

One sum for all distant HTLCs would let a small near one take the last money from a large distant one. So there is one for each node, day and step of a fifth in value over weight, and each competes as its members would. The sums hold weights, so a new rate does not change them.

## What is left

Fewer updates are saved at the height of such a surge. While the closes go out, 0.6.0 saved 1,000 to 1,800 a second and closed nothing. The last build saves 80 to 630, though its waits are shorter: 10 to 13 s at the median against 12 to 16, and 25 to 28 s at the p99 against 38. One run in three still has a freeze of over 2 s.
All these runs also had a [limit on the closes that are out](room-in-blocks.md), which is gone.
A short wallet with tens of thousands of channels whose HTLCs are all within 162 blocks still has them visited before a plan.

## At f43736e8

Five runs of each, on a 32-core machine that ran nothing else.

| scene | closes | cheats | slowest freeze, in s | updates |
| --- | --- | --- | --- | --- |
| 3,000 updates a second over 40,000 channels, a pause of 30 s, two kills, and fees that rise from 50 to 80 sat/vB | 10,000 in 6 blocks, each time | 60 in 2 blocks | 0.73 to 0.85 | a p99 of 7.6 to 8.3 ms |
| The surge of 1,000 nodes | 1,000 in 2 blocks, each time | 50 in 2 blocks | 0.88, 0.90, 0.97, **2.05, 2.46** | 190 to 540 a second at its peak, and one node stalls in each |

With five replicas on one core, the same code for claims confirmed 10,000, 8,672 and 8,784 closes in seven blocks. So the cap on closes was not what made [that scene](bugs/plans-starve-closes.md) late.

## Five replicas on one core

The scene has 10,000 closes amid 300 updates a second. A profile of its 28 s showed no single culprit:

| threads | share of the core | of which |
| --- | --- | --- |
| watchers | 26% | plans 8, following blocks and records 8, drawing up what to watch 2 |
| workers | 21% | nearly all for updates |
| calls to the node, and claims' signatures | 16% | signing 7 |
| peers, and nodes' sockets | 22% | |
| identifying confirmed closes | 6% | |

Each watcher was ready to run nearly all the time, and got 4 to 5% of the core, as one thread among thirty. After a block it sent little for up to 4 s. Updates meanwhile waited only 19 ms at the median.

These runs were on a crowded host, whose cores' speed varied more than the builds'. Blocks 4 s apart make the scene harder.

| build | blocks apart | blocks that the closes took | fees over the least | p99 of updates |
| --- | --- | --- | --- | --- |
| before | 5 s | 6, and 5 | 1.26, 1.23 | 0.4, 0.2 s |
| 0.6.0, and beside it the build before | 4 s | 7, and 7 | 1.28, 1.28 | 3.4, 2.6 s |
| before | 4 s | 5, and only 7,407 in 7 | 1.22, 1.40 | 0.3, 3.9 s |
| beside those: first bids go first, and updates give way while 1,000 closes are unsent | 4 s | 6, and 6 | 1.25, 1.26 | 10.6, 12.0 s |
| **they give way only while the closes do not fill a block** | 4 s | 6 | 1.24 | 9.3 s |
| **the same** | 5 s | 5 | 1.28 | 3.9 s |

Updates pay for it: on such a core they wait for seconds, also in a run where the closes would have been in time anyway.
The order of bids was measured by itself only on the virtual clock. There slow replicas had 1,180 later closes out after 5 s, in place of 123.

We had taken the scene for a regression from 0.6.0. Side by side, one run of each showed none. The higher fees need no cause of their own, since a close's premium grows with each block that it waits, and the same build paid 1.22 and 1.40.

## Again, after the work on speed

At 86f30281, five runs of each with new seeds, on a 32-core machine that ran nothing else. None had a late close or penalty.

| | closes | slowest freeze, ms | cheats | updates' p99, ms |
| --- | --- | --- | --- | --- |
| 10,000 closes at 3,000 a second, with a pause, two kills and rising fees | 6 blocks, at 1.04 times the least fee | 762 to 1,259 | 60 in 2 blocks | 6.9 to 8.3 |
| `crowd-surge` | 1 block | 353 to 436 | 50 in 2 blocks | up to 16,000, in overload |
