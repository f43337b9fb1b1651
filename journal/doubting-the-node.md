# The Bitcoin node is doubted, and doubt never holds up a penalty

## Problem

At `c3ff13a` a node that answered was believed. With proxies in front of the simulated chain:

- Five nodes with no spender index, or a week and 1,000 headers behind, passed `status --wait`.
- At 25 ms for each output looked up, a batch of 500 always passed the 5 s limit. It was retried whole, in the urgent queue, and
  none of 10 cheats was punished. One output that never answers did the same, and a peer chooses the output that it names as its funding.
- A channel that held 10,000 sat passed for 10,000,000.

Reading found two more. The height for deadlines was the highest that any replica had ever heard, so one wrong node spoiled it until all five restarted
together. And a replica whose node was 1,000 blocks ahead closed every channel with an HTLC, because the majority vouched for the record and not for the height.

The simulator missed these because its five replicas read one chain through a node that is either right or away.

## What doubt stops

The first design stopped an unfit replica from sending. It was dropped on paper: a wrong clock on all five machines, or one good node against one stuck one, would then
have held up penalties, and a claim sent to a wrong node costs nothing. So doubt stops only what cannot be undone.

| | needs |
| --- | --- |
| sending a claim | a node that answers |
| freezing for an HTLC or a spend | a tip that the others do not contradict. A stale height is still a height that was reached |
| a deadline's height, pruning, a funding's age | that, and a node that passes its own checks |

## Whose height

These were weighed by cases, and only the last was built.

| rule | fails when |
| --- | --- |
| the highest | one node is wildly ahead |
| the median | three nodes are stuck: HTLCs expire while the two good nodes are outvoted |
| the second highest | four are stuck, or two share a wrong node |
| a lone node gains a block a minute | a wrong node closes everything, only later |
| a small lead wins, a large one needs a majority | three nodes are wrong together |

A small lead on the main chain has proof of work behind it. Nodes that really trail by over 24 blocks have tips about 4 hours old, know it by their
clocks, and stop voting. A node that has trailed for 3 s stops voting too, so a lead that grows block by block is never taken for a wild one.
Only the higher of two replicas can tell whether they share a chain, so heartbeats carry its finding.

## Look-ups

Asking the index about everything made "unspent" depend on the index having caught up, with no way to tell. `gettxout` cannot lag, gives the amount
and script that the funding check needs anyway, and leaves the index only the outputs that are gone. That alone fixed the 25 ms case, which proves little, so
batches also shrink and split.

| 1,000 channels, all replicas restarted, 10 cheats | punished | slowest |
| --- | --- | --- |
| `c3ff13a`, 25 ms an output in the index | 0 | never |
| `3e3a4f5`, the same | 10 | 1 block |
| with `gettxout` as slow | 10 | 1 block |

The alarm first counted failures in a row. Splitting multiplies them, and a test of a passing failure caught the false alarm. It now counts time.

A replica over 200 blocks behind takes the path of one that has just started. The price is a new scan for fee coins, which penalties do not need.

## The grace for a short HTLC

Any payer could close a channel with an HTLC of 18 blocks, BOLT 11's default. A grace of one block was tried against a payer who always has some short HTLC
pending, for 1.6 s each: the channel closed. With two blocks or 10 s it stays open. The time counts from 6 blocks before the HTLC is due, so an ordinary one
closes its channel at the same height as before.

A first version gave every HTLC a new grace after a restart. An existing test showed that this delays closes after a blackout, when they are latest.
Giving none would let a payer use any replica's restart. So stored HTLCs skip the grace only when every replica is new.

## Unfunded channels

A wrong output could have frozen the channel, but that cannot be undone and would rest on one node. Refusing new updates takes three replicas, and leaves stored data alone.

BOLT 2 lets us forget a promised funding after 2,016 blocks. A tombstone has no outpoint, though, and a balance that the peer gave us may have been paid for. Such a channel
is frozen and kept. It then no longer counts towards the limit on unfunded channels, so gifts cannot block new ones for ever.
