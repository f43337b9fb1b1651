# Disks that rot, fill and hang

## The problem

The store had one answer to every fault: stop, and let the peers rebuild it. That is right for one disk, and wrong for faults that
five disks meet together or that lie unseen. Runs with real processes showed four:

| fault | what happened |
| --- | --- |
| One flipped bit in `history/` on three replicas, then a power cut | Each set its whole store aside. Three were blank, and the cluster stopped for good, though every row was whole on at least two |
| Five equal disks fill | About 700 exits, no warning, and no penalty in 10 blocks |
| Two disks hang and a third replica stops | `status` said SERVING, since pings need no disk. Nothing was saved, and no cheat punished |
| A cleaner deletes the witness | The replica wrote on to the deleted file, so two plain restarts stopped the cluster |

The simulator missed them because it shared the answer. It damaged only stopped replicas, two at most, and took death on a full disk as correct.

## Damage

Only the chosen design was built. The others fell on reasoning, so they have no numbers.

| option | why not |
| --- | --- |
| Scrub, and rebuild the replica on any damage | It discards good records, and three flips between two scrubs still stop the cluster |
| Copy the readable rows into a new table | Twice the space and hours of writing for one bad block |
| Pass gaps on to a peer that is copying | A rebuild would never wait, but the log needs a new record, and damage would spread |
| **Drop the one file, keep its good blocks, and fetch the rest** | Chosen |

The engine cannot drop one file: its call drops every file within a key range, and its strategy trait names private types. So the store edits the manifest,
whose checksum it already had to verify. That deepens the dependence on an exact version.

Rows have no chain of hashes, so a replica cannot tell from the rows that it has them all. It has to remember where it lost some, and that list lives in
the table's head, under the table's own checksums. An unreadable head means that everything is a gap.

Records and the log need no peer, because memory holds all that they say. Mending them at a start would mean trusting a store for some channels and not
others, which changes the rejoin's rule, and was not attempted. So damage there that no scrub has seen still costs the store.

With 20 flips in a 12 MB file on each of five replicas, one of them kept 1,308 rows of that file and noted 20 gaps. All had found the damage after 8.8 s, and were whole 1.1 s later.

## A full disk

A threshold on free space is not enough: something else can take the last gigabyte in a second, and a quota does not show as free space. A ballast file that is
deleted in need gives its space to whoever is filling the disk. More prewritten segments would be safe, but every start searches them. So the reserve is allocated
files that a rename turns into segments. Nothing reads them, and using one needs no space.

A full replica answers an update with *overloaded*, and not with a refusal. Three refusals end an update as "nothing changed", while the two with room may hold it.
The writer learns of full disks from pongs, and refuses only what it has not sent.

On five 900 MiB tmpfs disks filled from outside, 10,000 channels froze in 1.3 s and logged 16.5 MB. On 400 MiB ones, five replicas came through a power cut with
no byte free, punished 20 of 20 cheats in one block, and served 0.6 s after room returned.

## A hung disk

Saying so was the easy half. Every answer to a look waited for the flush, so two hung disks and one stopped replica also stopped penalties. A look that doubted
replicas may join promises nothing, so a hung replica now answers it from memory. It sends no history, because its newest rows are stuck in the queue, and the
asker would take the state with rows missing.

The hang is counted in checks and not in seconds. Otherwise a process that wakes from a pause would call its own disk hung.

## Wrong guesses

- I took a history table that is ahead of the log for damaged history. The seeded crashes showed that it is the log that has lost frames, which must still cost the store.
- A checkpoint that was to pass a truncated segment stood on the last old frame, beyond the end of the file. It now needs a frame written since.
- Files were salvaged and dropped one at a time. Dropping reopens the table, which lost any other file whose index was damaged but still in memory.
- A read that met damage and could not write its salvage returned nothing. The simulator found it within 1,400 seeds. It now returns what it can read.
- The mark for "no room" was cleared only by the chore that set it. When a checkpoint freed segments, that chore was never due again, and the replica refused
  updates for good. The simulator found that too.

## A gap that waited for trust

Giving up on a stretch of history first needed three trusted replicas, so that empty stand-ins could not close a gap. Two of 280,000 seeds then stopped for good. Of the three disks with a row,
two were lost and the third had a gap there. Every rejoin waited for that replica's history, which waited for the rejoins. The rule now counts lost stores, which is what it was for.

## A frozen file system

With an idle replica's ext4 frozen five times by `fsfreeze`, `/readyz` failed after 3.1 to 3.9 s, and passed within 0.1 s of each thaw.
