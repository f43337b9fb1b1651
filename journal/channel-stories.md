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

Who ordered a close is not on the chain, so it [rides in the seal](revoking-certificates.md#who-ordered-a-close), from where pruning copies it into the tombstone.

## Pending claims

Putting the list into the status would copy 40,000 claims under the replica's lock whether or not anyone looks, so that was not built. The watcher makes a page of about 2,000 when asked, and at most one in 10 ms.
The command asks every replica, since each sends only some of the claims. The first version showed a commitment with no child as simply in the mempool, which hid a short fee wallet.

## The ledger

We had planned to add up the stories. They cannot balance the fee wallet: deposits, splits, withdrawals, stray sweeps and channels pruned before 0.5.0 are in none.
A replicated journal of those would have holes after every outage long enough to skip blocks, and would start empty. So the command reads the blocks itself, and stories only label their transactions. The blocks give the dates too.
The price is a Bitcoin node for whoever keeps the books, and about 4,400 full blocks for a month, which has not been timed on the real chain.

The first version, in commit 53f42b5b, listed every channel and then read each closed one by itself, so one day's ledger cost as much as the cluster's whole life. It took 1.3 s for 20,000 rows of 10,000 channels.
Now each replica indexes its tombstones by the blocks that their stories name, at 24 bytes for each and a tree's overhead, and the watcher adds the closes that are not buried yet. Open channels cost nothing.
The watcher also says up to which block it has read every close, which the command used to guess from a set of all funding outputs.

## At 40,000 closes

Five replicas, the simulated chain and the command shared five cores of a busy machine, in a build with debug assertions. Each figure is of three runs.

| command | rows | seconds |
| --- | --- | --- |
| `claims --json`, just after the order | 40,000 | 0.62, 0.70, 0.83 |
| `claims`, the same | 40,000 | 0.85, 0.98, 1.27 |
| `ledger` for one block | 3,589 | 0.39, 0.35, 0.32 |
| `ledger` for three | 10,768 | 0.69, 0.62, 0.73 |
| `ledger` for all thirteen | 40,001 | 1.41, 1.58, 1.67 |

A million channels were not run. Neither command visits an open channel, or a tombstone outside its period. Both pass over every close that is not buried yet.
