# Telling the node's own payments from forwards

## The problem

A short fee wallet stops forwards, and not the node's own payments. To tell them apart, the writer asked a majority whether any channel had received each new offer's hash.
[The insured rate](insured-rate.md) made wallets short far more often, and [the writer's queue](time-table.md) grew from 0.05 to 0.19 ms on average.

## The options

| | |
| --- | --- |
| Send the question with the update | Dropped on paper. A freeze can adopt a step that any replica has stored, so a step is judged before it leaves |
| Look in the writer's own ledgers | Dropped on paper. A new writer has read only the channels that it has touched, and every writer would pay for the index |
| One filter from each replica | Dropped on paper. Making it for a million channels would stop the replica's I/O thread |
| **List the received hashes once, and add those that go out** | Kept |

The listing begins when a step first finds the wallet short, and takes a majority's answer for each page of 512. A replica first promises the writer's epoch. The first version left that out, so an earlier writer's step could be saved after its page. It is dropped after a minute without a use, or at a new epoch.
An offer whose hash is not in it is no forward. Any other is admitted if the wallet can defend it, and else the replicas are asked as before, so a resolved hash refuses nothing.

A forward that a short wallet is about to refuse or delay still takes the round. So does every offer until the listing is whole.
