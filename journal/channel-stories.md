# Where a channel's story is kept

**The problem.** A month's trial as an operator gave two wrong answers: a [false total](bugs/sweep-address-change-zeroes-account.md), and a
[cheat shown as our close](bugs/cheat-shown-as-our-close.md). Each replica added up what its own process had seen pay the address in force, and kept none of it.

**What is ours.** A list of earlier sweep addresses would have to be agreed and stored, and old stores have none. A witness needs no memory: each
path of BOLT 3 can be signed by one side only. A cooperative close has no such path. There our output is the one that fits the frozen balances best. The
first that the signer would accept will not do, since it accepts getting nothing for a small balance.

| option | outcome |
| --- | --- |
| Only in memory | Nothing is left after pruning, 100 blocks later. |
| In the record, from the close on | Not built. A reorg must take entries back, which merging by union cannot do, and each block of a mass close would write to disks that may be full. |
| In memory until pruning, and then in the tombstone | Chosen. It is written once, when no reorg can change it. Of two tombstones, the story that knows more wins. |

An open channel pays 16 bytes of memory, and no byte on disk or on the wire. A close pays one more look-up, for our anchor, in the last lane.

Tombstones stay in memory, so they hold their story packed, with variable-length numbers. That measures 142 bytes for a close without HTLCs, where the structs come to about 300.

Who ordered a close is not on the chain, so it belongs in the seal, from where pruning can copy it into the story.
