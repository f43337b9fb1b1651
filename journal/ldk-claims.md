# A claim is saved before LDK makes it

## The problem

A claim has two effects: LDK's state, and the preimage in the cluster. Full disks take the second without the first, and a kill can fall between them. Each order had its bug. The preimage [waited and the payment was lost](bugs/ldk-claim-waits-for-its-commit.md), or it [went ahead and no node reported the payment](bugs/ldk-unsaved-claim-is-collected.md). The last fix had a start guess which claims were missing, and rewrite expiries in the manager's bytes. It guessed [too many](bugs/ldk-start-claims-a-second-payment.md) and [too few](bugs/ldk-unsaved-arrival-is-collected.md).

## The rule

1. `guard.claim` writes a record. Its commit also has the payment's arrival.
2. Once that is saved, the guard asks whether the cluster could collect the payment, and `process` calls LDK.
3. The monitor's update shows that LDK has taken the claim. The preimage leaves at once, and that commit swaps the record for one of the preimage.
4. That record goes once a majority has the preimage. `PaymentClaimed` waits for the same.

My first plan had one record, which the claim's commit removed. But that commit can be saved while the preimage is not, and the next start would then report a payment that the payer can take back. So there are two, and a start blocks until the cluster has each owed preimage.

## The order of a start

| order | with the monitor 65 blocks ahead and the channel closed |
| --- | --- |
| Sync the manager, then claim | LDK had failed the payment. |
| **Sync and load the monitors, claim, then sync the manager** | `PaymentClaimed` |

Only a claim whose preimage the cluster has goes first. Any other waits for the blocks, since its payer may have taken it back, and LDK would still report it.

`read_monitors` returns a type that only `catch_up` and `load_monitors` take apart, so a program with the old order does not compile.

## Costs

A received payment takes one more commit, and a forward none. On full disks no claim is made, so a swap that has paid for its preimage calls `guard.collect`.

LDK gives `PaymentClaimed` again at each start while a monitor has the preimage. I took that for a fault of the guard's in the scenes that kill the node at each write. A stock node does the same, so a node's books have to take a repeat.
