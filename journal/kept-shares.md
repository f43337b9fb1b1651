# A tail that gives way leaves its shares behind

**The problem.** A saved update is a tail on disk for up to 250 ms. If power is cut then, and the real machines return one at a time beside whole images, each [gives its tail up](bugs/node-on-images-drops-real-disks-update.md), and a close signs a revoked state.
A rejoin's drop does that, and so does a veto or a rival update. With one or two real disks back, the five hold what they would if [an unsaved step had returned](lone-tails.md), so the tail must go. With three they can know better.

| option | result |
| --- | --- |
| Keep the tails of a whole store whose peers have all rebooted | [Taken out](salvage.md): one image among sound replicas sees the same. |
| Count the replicas that held a dropped tail | Wrong within the faults covered. The third may have copied it after the read (`CopyIsNoShare`), or three may have held it in turn (`OneAttempt`). Either would make a read untrue, or leave a sound channel to its peer. |
| Set the whole tail aside, to bring it back later | Not built. It stores a state for each, and the third disk brings the tail anyway. |
| **Count the shares of one stamp and vector** | That is just what releases a secret, so it is never wrong. The model passes, and fails without any of its seven rules. |

With the count switched off, 65 of the simulator's first 200 restores fail. With it, none of 6,000 does.

An ordinary update logs nothing more. Its attempt is a hash that a replay works out from the stamp and the store's vector, and a record grows by 16 bytes. Only a share for a tail that was copied, or accepted under another vector, takes an entry of its own.

Three details were not in the first plan:

- Five replicas may flush an invalid update, so a store checks its tail before it keeps the shares. Otherwise a peer's bad signature could stop a channel.
- A rejoin drops tails after it has copied the page, and no longer before. Only then does the third disk know of the other two.
- A replica also gives a share for an update that it knows to be saved. It now flushes that knowledge first.

To bring the update back, three must return that gave their shares, and the replicas must have copied from each other.
If the third gives way before it hears of both others, or the images saved a rival, the channel is left to its peer.

## Orphaned shares

With fewer than three, [a revoked state was signed](bugs/four-real-disks-lose-their-update.md). Nothing proves such an update, so any rule also stops some close that was safe. The aim was that only an image can bring that about.

| option | result |
| --- | --- |
| Count a store that was lost since as a giver | It misses the image that simply stays, and every replaced disk counts. |
| Doubt whenever two other replicas have begun a new life | Sound, but a zone's outage and two reboots would strand a channel (`OnlyAfterImage`, `OnlyIfForgotten`). That was [a bug](bugs/old-backup-strands-channel.md) already. |
| Count three returning disks of one era | Those that gave no share know nothing of the channel, so it needs a new record of every return. |
| Keep the tail in doubt | A step that a read denied would come back. |
| **Doubt a share that an image of its own store never knew** | One giver's disk is enough. The model passes, and fails without any of its four rules. |

A store that opens whole passes half of its last incarnation's random number on to the next, and a lost one draws it anew. So a returning disk can tell whether its stand-in took itself for that disk. A mere backup sees the same, but its replica has kept the share since. An orphan is stored as the attempt's hash without its lowest bit, which was always set, so no format changes.

**What is left.** An image ranks above its real disk [by the date](dated-lives.md). If its clock has lost that, the first real disk to return may miss it, and every further disk notices.
Nor does a disk notice an image that was emptied before it came back. The five then hold just what they would if an unmounted disk had been replaced, two machines had rebooted, and the disk had returned with an unsaved step. That is within the faults covered, and its close is owed.
