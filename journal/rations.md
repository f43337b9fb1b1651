# Failed payments are rationed on half-full disks

## Problem

Each channel could use a sixteenth of the free disk, so [48 channels](bugs/peer-fills-disks.md) could leave a tenth of it with payments that cost nothing.
Every other channel's limit fell with the free room, so the same peer could close the oldest ones.

## Options

| option | verdict |
| --- | --- |
| A smaller share for each channel | It closes healthy channels sooner, and a peer only needs more channels. |
| A limit for each peer | Node ids are free. A flood also fills the onward channels, and would close all those of an honest hub. |
| A share by funding | It closes an average channel with an 800th of the traffic while the disk is half empty. |
| Decline the forwards of a channel that is over its share | The incoming HTLC is in the history by then, so it saves half at most. A peer need not ask for a forward at all. |
| **Be slow to sign for HTLCs that nothing has paid for** | Chosen. A step that is tried again closes nothing, and the accounts need only the writer's memory. |

The rate is the room above the last quarter of the disk, divided by four weeks. So that rate alone never uses it up, whatever the count of channels. They share the rate by fair queueing,
and a success makes up for eight HTLCs. Only history counts towards half full, or another program's files would slow a node that has stored nothing. Until then an update pays one comparison.

The limit of each channel became the whole disk. At a sixteenth, a flood would still close its onward channels before the rations began.

## How long a channel waits

At first each channel kept one HTLC a minute, and a review found that [the wait outlasted HTLCs](bugs/rations-outlast-an-htlc.md).
The two aims conflict. A node cannot tell an honest relay from a flooder, and must end each batch of 483 before it expires. With three blocks to live, any rule that closes no channel admits 0.4 GB a year on each.

| rule | longest wait | a flooded channel's history in a year, computed | verdict |
| --- | --- | --- | --- |
| One HTLC a minute | 48 blocks | 26 MB | Any payer closes the channel. |
| A step passes after an hour | 6 blocks for each of an HTLC's three steps | 0.2 GB | A payer who picks a near expiry still closes it. |
| A step passes if an HTLC is nearly due | none that matters | no bound | The peer picks the expiries. |
| **Each block clears all debts** | 1 block for all three steps | 3.9 GB | Chosen. It reads no expiry, so a peer has nothing to choose. |

The height is the highest that three replicas have ever reached. Following it down as well cleared the debts again whenever replicas doubted their nodes for a moment.
Half an hour clears them too. A least share only for replicas without a height failed the test, in which the height stood still.

## Figures

| case | result |
| --- | --- |
| 48 channels flood simulated disks that start half full | Without rations the flood passes the last fifth. With them 33% stays free, no channel closes, and two honest channels never wait. |
| 48 channels flood five real disks of 200 MiB with 12,000 HTLCs a second | The flood stops at 45 MiB of history, with 35 MiB free. No channel closes, and all 1,700 updates of two other channels are saved. The player knows no rations, and reports the held flood as a stall. |
| Ten years at the full rate, computed for 1 TB, without what the blocks clear | 25% stays free. |

## What it leaves

- A peer whose payments succeed once in eight is not slowed, and now needs one channel to fill the disk where it needed 48. It pays the node's fees on some billions of payments, and the alerts give weeks of notice.
- A flood that never stops can use the last quarter too. On 48 channels and 1 TB that takes 16 months, or half that if it is forwarded, and on 1,000 channels three weeks. `status` warns all that time.
- A saved preimage [lets three steps pass](bugs/rations-close-a-channel.md), so a peer that fills each of them needs only one success in 1,449.
- An honest peer that relays a flood is slowed with it.
