# An LDK node with no disk

The manual is [docs/ldk.md](../docs/ldk.md), and its figures are [with the earlier ones](earlier-figures.md#an-ldk-router). Unless a table says otherwise, its numbers are
single runs of `ldk_failover --speed-only` on one idle 8-core machine that also held the five replicas and the eight peers.

## The problem

In an ordinary node, with TCP, the background processor and a file store, 18 `kill -9`s in mid-payment closed 218 channels with the guard and 208 without. LDK writes each
monitor at once and the manager later, and at a start closes every channel whose monitor is the newer. Our first example hid this with an atomic store in memory. The node's
machine was also the one failure that stopped every payment.

## What the cluster has to offer

| option | verdict |
| --- | --- |
| Put the monitor's update inside the channel's step | Atomic with the step, but not with the manager, which belongs to no channel. Not built. |
| Transactions over named keys in the replicas | A second protocol beside the channels', with its own catch-up, rejoin and tombstones. Not built. |
| **Numbered registers, fenced by the epoch, and a log on top in the node** | The cluster's part is "the highest stamp wins". |

A put of a dead writer can be missed by one reader and seen by the next. Following the log forwards from a root would then pick up a dead branch. So the reader starts from the newest whole
entry by epoch and walks back, and a writer erases nothing until its own first entry is saved. A seeded test kills writers at random pages, and lets their puts turn up late.

## One instant

The manager must cover every monitor update in a commit, and the guard's records must cover every commitment in the manager. Taking the staged writes before encoding the manager breaks
the second, and taking them after breaks the first. LDK encodes under the lock that every change of a channel takes, so we take them inside the encoder's first `write_all`.

That is also why the bytes that the background processor hands to `write` are thrown away: we cannot tell at which instant they were made.

## The manager's size

Medians of 100 commits at 1,000 channels, on a busy 32-core machine. The trial is af8ce4c, which runs every method on the same managers.

| what is sent | bytes, one payment at a time | 16 at a time | 256 at a time | time to work it out |
| --- | --- | --- | --- | --- |
| the whole manager | 3,240,000 | 3,275,000 | 3,680,000 | none |
| the 4 KiB blocks that differ | 1,675,000 | 2,994,000 | 3,625,000 | 0.1 ms |
| chunks of about 4 KiB, cut by content | 47,000 | 238,000 | 629,000 | 2.8 ms |
| chunks of about 256 bytes, cut by content | 6,700 | 48,000 | 156,000 | 3.4 ms |
| **the same, cut again only where a comparison fails** | 6,900 | 48,000 | 159,000 | 0.6 to 1.3 ms |

Fixed blocks fail because one HTLC shifts all that follows. Storing each channel under its own key would need a parser for LDK's private format, and was not built. A start replays the deltas
as ranges and copies the bytes once, since thousands of them at 3 MB each would take seconds.

We expected the bytes to be the limit. They are not: LDK takes 13 to 15 ms to encode that manager, about a quarter of it in serialising public keys, and no channel moves meanwhile. It has no call to write one
channel. The background processor encodes it again after every change, which took as much time as our own commits did. The trial is 9b7c687.

| at 1,000 channels | wait for a lone payment | payments a second, 16 in flight | 256 in flight |
| --- | --- | --- | --- |
| the processor's `write` returns at once | 227, 240 ms | 31, 24 | 111, 86 |
| and a commit waits for its steps' answers | 225, 229 ms | 29, 28 | 69, 75 |
| **`write` takes three encodings' time** | 167 ms | 42 | 140 |
| both | 155, 186 ms | 47, 43 | 142, 171 |
| a loop of the node's own, with no processor, and the wait for answers | 111 ms | 54 | 187 |

Waiting for the answers gained nothing that we could tell from noise, and went.

## A write and a step in one round trip

LDK asks its signer only when the monitor's write is complete, so the two would follow each other.

| option | verdict |
| --- | --- |
| Tell LDK at once that the write is complete, and withhold the signer's answers | LDK would also report payments as claimable or failed on a state that a crash can take back. Not built. |
| Have a replica accept the step only if it holds the commit | A freeze can still choose a tail from one replica while the next node misses that replica's commit. Not built. |
| **Send the step behind the commit, and put up with a cluster that is one step ahead** | The persister gets their commitment from the monitor update. LDK hears of nothing until the commit is saved. |

Nobody has had the answer to a step that outlived its commit, so the peer sends its message again. If the channel closes first, the cluster uses a commitment of ours that LDK has lost. So until then
that commitment's payments are contested, as after an old backup: a refund of one closes the upstream channel instead. To see this happen we delayed every put by 40 ms in a stand-in for the values. In 24 kills the
cluster was ahead on our commitment 36 times and on theirs 21 times, and no channel closed. Without the delay the put goes first on every link.

The gain is small on one machine, where a round trip is short. Over 8 channels a lone payment took 6 updates in place of 8, and 26.9 and 27.7 ms against 28.9 and 27.5. Beside 32 MiB writes it took 42 and 47 ms against 61.

LDK can hold back the update with our commitment and let a preimage's pass it, and an update's steps are private. We look for the peer's signature in its bytes. If a later LDK encodes that differently,
the step only waits for LDK to ask.

## Twice LDK's speed: missed

The aim was twice the payments a second of LDK's own signer and file store. It came from a busy machine, where flushes were the cost. With flushes of 0.4 ms they are not. Both nodes then spend their time in LDK's curve
arithmetic and in each channel's own round trips with its peer, and the five replicas compete for the same cores. On the busy 32-core machine, over 8 channels, three runs gave 0.8 to 1.1 times LDK's rate at 16 in
flight and 1.9 to 2.2 times at 256 (one of them with the stand-in). A fourth, as the load was changing, gave 0.4 and 0.7.

## Zero-conf

None of 10 inbound zero-conf channels opened. LDK sends `channel_ready` when the monitor is saved, without checking that `funding_signed` is still waiting for the signer. Blocking for that one signature would have stopped every peer
for a round trip, or for a whole outage. LDK does wait if it lacks our next commitment point, so the signer withholds that point once. Only once, because an error for a point at a reconnect panics LDK.

## Adopted channels and failover

An adopted channel's keys are in every standby. A node that slept through a takeover could have signed a commitment that its successor had revoked. Asking whether we are still the writer is not enough, since the node can
sleep between the answer and the broadcast. It first saves a note that stops every successor from revoking.

## Wrong guesses

- Every takeover took 2.9 s, of which the start was 0.25. The background processor forwards nothing for its first 2 s.
- We took the router's main thread for spinning, and changed the example's sleeper. `top` was showing the whole process in that line.
- The example hung at 1,000 channels, and we suspected a lost wake-up. `status` showed the cluster waiting: it then excluded an absent replica after 2 s if any machine had rebooted lately, so a replica that
  returned just as another left made no majority. It now always waits 25 s.
- A store that lacked a page after a paused node woke was the stand-in's fault: it checked the epoch before its delay.
