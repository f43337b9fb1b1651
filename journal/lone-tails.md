# A rejoin drops a tail that three trusted peers lack

**The problem.** A read that all five answer flushes no veto. A disk that was put aside before it could still hold the step that it did not show,
and [brought that back](bugs/unvetoed-step-comes-back.md).

| option | result |
| --- | --- |
| Veto at every first read | It ends every case, but costs a flush for each channel at each start of a node. On whole images it also outranks the last update of every real disk that returns, which signs a revoked state. |
| A rejoin drops its tail unless most peers hold it | The model freezes a revoked state (`DropOnlyWhatAllLack`). A saved update may be a tail on all who hold it. |
| The comparison of five drops a tail that only one store holds | Likewise, beside two bad disks (`DropOnlyBesideTrusted`). |
| **Drop only what three trusted pages all lack** | Safe in both models. It leaves the store as an empty one would be after the same rejoin. |

**A wrong guess.** Dropping was thought to be enough. But peers copy from a doubted store while it rejoins, and two old disks copy from each other, so the tail
was on a trusted replica before it was dropped (`TakeNoDoubtedTail`). A copy now says whether its sender is doubted, and its tail is left out while three replicas are trusted.
A replica that is cut off cannot know how many are, and took it (`CutOffKeepsDoubt`). Now a doubted one takes it as if it had brought it along, so its rejoin drops it too.
A trusted one takes it only if it has promised no later writer. Otherwise it keeps just the peer's revocation, which may be all that punishes a cheat.

**A second one.** That rule was still too wide past the faults covered: beside whole images it [dropped the real disks' last update](bugs/rejoin-drops-real-disks-update.md). Only a later writer can have denied a step, so a tail of the newest epoch now stays.

Only those tails are dropped. A trusted peer's copy may be newer than the pages, and no peer would list it again.

## In a blackout

The old disk could still bring its tail into a comparison of five. The guess was that the five then hold just what they would if the step had been saved. They do not: a read has made all five promise a later writer.

| option | result |
| --- | --- |
| Drop if three peers knew of the disk's successor when they were last trusted | Not built. That knowledge is in memory, so a second reboot loses it. |
| Drop, and keep the share as an orphan | Not built. Within the faults covered, it leaves a sound channel unable to close for an HTLC. |
| **A store that had a successor drops what three whole ones have promised past, before it gives a page** | One of the three voted for the tail if it was saved, and did so before its promise, so even its image holds it. |

A doubted replica also no longer copies a doubted tail that it has promised past, or a neighbour would carry it into the comparison.

The argument fails if the cluster resumed on images in between. The real disk then [contests](contests.md) that, unless its slot was lost at the time. In that case it keeps its tail, which is [the limit](bugs/unvetoed-step-comes-back.md).
