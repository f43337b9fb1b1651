# Failed payments and the disks

## The problem

Each channel could use a sixteenth of the free disk. So one peer with 48 channels could leave a twentieth of it, with payments that cost it nothing. Worse, every healthy channel's limit fell with the free room, so the same peer could close the oldest ones.

## The options

| option | verdict |
| --- | --- |
| A smaller share for each channel | It closes healthy channels sooner, and a peer only needs more channels |
| A limit for each peer | The cluster does not know a channel's peer, and identities are free |
| Decline the forwards of a channel that is over its share | The incoming HTLC is in the history by then, so it saves half at most. A peer need not ask for a forward at all |
| Count failures in the channel's record, and close at some ratio | It changes the record, and closes an honest peer that only relays the flood |
| **Be slow to sign for HTLCs that nothing has paid for** | Chosen. A step that is tried again closes nothing, and the accounts need only the writer's memory |

The rate is the room above the last quarter of the disk, divided by four weeks. So that room decays and never ends, whatever the count of channels. The channels share the rate by fair queueing, and a success makes up for eight HTLCs.
Nothing is rationed before the disk is half full, so a cluster that has the disk it needs pays one comparison for each update.

## Figures

| case | result |
| --- | --- |
| 100 channels flood five real disks of 600 MiB with 60,000 failed HTLCs a second | The flood stops after 7.6 million HTLCs, with 214 MB free. No channel closes, and another channel's updates all pass |
| A year of flooding on 1, 48 or 1,000 channels, computed for a disk of 1 TB that starts half full | Between 20% and 26% stays free |

## What it leaves

- A peer whose payments succeed once in eight is not slowed. It pays the node's fees for them, and the alerts give weeks of notice.
- Each channel keeps one HTLC a minute, or an honest channel that relays probes would stall until its HTLCs expired. That is 26 MB a year for each channel, which costs its peer a funding transaction.
- An honest peer that relays a flood is slowed with it.
