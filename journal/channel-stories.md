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

## Who ordered

The same trial closed a channel with a copied certificate, and no log could say whose it was. That is not on the chain, so it rides in the seal's intent, and pruning copies it into the tombstone.
The request has no field for it: the replica takes it from the connection's certificate. `Intent::covers` ignores it, so no freeze waits for it. It adds 4 bytes to a tombstone, or 8 and the operator's name.

Merging causes by a fixed rank alone would let a later order replace the first, so an operator who hastened a stolen close would take the blame. A proposer therefore keeps any cause that its majority shows,
and the rank decides only between orders that raced. The price is that a later order, which only shortens the deadline, leaves no trace.

## Pending claims

Putting the list into the status would copy 10,000 claims under the replica's lock whether or not anyone looks, so that was not built. The watcher makes a page of about 1,024 when asked, and at most one in 10 ms.
The command asks every replica, since each sends only some of the claims. The first version showed a commitment with no child as simply in the mempool, which hid a short fee wallet.

## The ledger

We had planned to add up the stories. They cannot balance the fee wallet: deposits, splits, withdrawals, stray sweeps and channels pruned before 0.5.0 are in none.
A replicated journal of those would have holes after every outage long enough to skip blocks, and would start empty. So the command reads the blocks itself, and stories only label their transactions. The blocks give the dates too.

The price is a Bitcoin node for whoever keeps the books, and about 4,400 full blocks for a month, which has not been timed on the real chain. Each run also reads the story of every channel that closed before the period's end.

## At 10,000 closes

Five optimised replicas shared a busy 32-core machine with the simulated chain. `close --within 6` closed 10,000 channels with 5,632 fee coins. Runs alternated between no reader and one that ran `claims --json` without a pause.

| | no reader | `claims` without a pause |
| --- | --- | --- |
| all frozen | 0.84, 0.64, 0.67 s | 0.97, 1.16, 0.76 s |
| 10,000 transactions in the mempool | 2.19, 2.17, 2.19 s | 2.48, 2.43, 2.19 s |
| blocks until all had confirmed | 5, 5, 5 | 5, 5, 5 |
| the replicas' CPU | 38, 42, 40 s | 45, 47, 45 s |

A list of 10,000 took 0.30 s at the median and 0.58 s at worst, and cost each replica about 20 ms. None of 177 failed, and 20 warned that a block was still being read.
`ledger` took 1.3 s for the 20,000 rows of those closes, and 1.8 s for 30,000 once they were swept and pruned. Its totals matched the chain's both times.
