# A full replica's vote names a saved state, and does not store it

## Problem

A full disk's reserve is sized for the states that it held when it filled. With a zone full and a third replica away, each freeze needs a full replica's vote,
and a vote stored its state. 500 channels that had since been jammed [took both reserves](bugs/grown-states-outgrow-reserve.md), and an HTLC of 3,000,000 sat was lost.

## Options

| option | result |
| --- | --- |
| Reserve the largest state of every channel | 4 GB for 40,000 channels. |
| Refuse large states near the end of the reserve | Those channels are sealed by then, and lose their own HTLCs. |
| Store no vote for a saved state | A later freeze finds a tail on the other two replicas, and certifies that too. |
| Store only the digest of any state | The model breaks `NamedStateIsFound`: a tail can be lost with two replicas, and the channel then never closes. |
| **Store only the digest of a state that the proposer has found saved** | Chosen. |

The three seals showed no later tail, so no later update can ever be saved. The named state is therefore the newest saved one for good, and any three trusted replicas show it.
The model treats every vote for a saved state as a name, which is the worst case. Its small searches all pass, and the large ones have not been run again.

## What else stored the state

The vote by itself would have gained nothing. A full replica also stored the state when it led a freeze, when it tried to finish one whose certificate it could not keep,
and when its watcher looked at the closed channel. Exceptions for each of those have since given way to [one rule](reserve-room.md).

## Cost

Only two replicas hold the certificate until the third returns or a disk has room. Until then the last step, if it is sent again, ends as unknown.
A tail is still stored whole, but a writer sends no update without three replicas with room, so those are only the ones that were in flight.
