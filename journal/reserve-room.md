# A full replica logs no more of a channel's states than it has reserved for

## Problem

The reserve has room for one state of each channel, as large as it was when the disk filled. [Named votes](named-votes.md) kept grown states out of freezes, by exceptions for
votes, looks and leaders. Yet 60 channels of 400 HTLCs, closed with a zone full and a third replica stopped, still cost each full replica about 8 MB.

The frames of such a log showed why: a gap and a merge of 128 KB for each channel, among sets of about 100 preimages. A node hands over its preimages when a channel closes, and a
replica that cannot check a fact fetches the record. By then that record is frozen, and holds the state twice: saved and chosen. An unsettled tail had been the first guess, and was wrong.

## Options

| option | result |
| --- | --- |
| Refuse the fact | That HTLC is lost for certain. |
| Keep any preimage unchecked | A false one would be stored and copied, though its call was refused. A revocation cannot be taken so at all. |
| Check against a copy in memory, and store only the fact | The model loses a saved preimage: with room again, the replica copies a state from before the HTLC, and drops it. |
| **The same, with a mark that keeps preimages until the replica has caught up** | Chosen. 121,975 states pass, and each of four rules is needed. |

A revocation needs no mark, since only a saved state that includes it drops it.

## The rule

Every copy and certificate is booked against the channel's room before it is logged. That replaces the exceptions, which asked whether a peer with room could lead and failed with three
disks full. A full replica now leads any freeze from memory, and the voters that hold the state keep the certificate.

Two things cannot stay in memory.

- A rejoin must store what it copies. It was limited to 1,024 updates a page, however large. It now also stops at 8 MiB beyond the channels' room, and the replica stays doubted.
- A vote for a tail must store it. The writer's window bounds the tails in flight, but a backlog went on to be sent after the third replica with room had gone. It is now refused.

| KiB that each full replica logs for the 60 closes, on real processes | before | after |
| --- | --- | --- |
| two disks full, one replica stopped | 8,016 and 7,864 | 216 and 212 |
| three disks full, one replica stopped | 7,220 and 6,952 | 216 and 216 |

What is left is the 6,000 preimages. All closes confirm in 2 blocks, before and after.

## Cost

The accounts are in memory, so each restart of a full replica may log one more state of a channel, and a rejoin another 8 MiB.
