# Sharing preimages, channels and the fee wallet among nodes

## The problem

The hashes, the closes and [the ledger](fee-wallet-ledger.md) were written for one node. We wrote the chain tests for several first, and 20 of them failed.

| scene | before |
| --- | --- |
| Forty writers ask for forwards at the same instant | They were promised 1,000, where the wallet covered 358. |
| Both ends of one channel race for an expired HTLC of 3,000,000 sat | They burnt 1,142,247 sat. The test now allows 20,000. |
| One node's payment fails, and another pays the same invoice | The first was not told of its failure. |
| One node's own payments outgrow the wallet | Every node's forwards stopped. |
| A new writer, while 30,000 channels keep changing | It waited over 2 s for a measure. |

## Preimages

The first build saved a preimage on every channel with its hash. But a preimage on an offered HTLC tells its node that the payment succeeded, and any node could read one by offering the hash.
Keeping preimages wholly apart would have lost the defence of a forward whose payee is ours. So a received HTLC gets anyone's preimage, and an offered one only its own node's. The rule reads only the records, so a restart comes to the same result.

Whether an HTLC came after its preimage still goes by all nodes. Otherwise a payer could close a channel with a hash that another node had settled.

## Both ends

| rule | outcome |
| --- | --- |
| Send only one end's commitment | The first build chose the earlier deadline, though that end may have no anchor. Choosing the richer end was built, and is in the history up to "Leave the choice between two ends' commitments to the mempool". Either switches ends when the second node orders its close, and neither helps siblings. |
| **Add no child while a child with our coin or a sibling's pays about our bid** | With this, the other rule's mutant survived, so that rule went. Ends that close at once through mempools 2 s apart pay for one child, of 6,700 to 10,500 sat, where 4,600 is the least. |
| **Leave an HTLC to the end that has its preimage** | A sibling's claim is left alone for six blocks at a time. A forger gains only an HTLC whose preimage it has shown, so there the witness is not checked. |

A cooperative close between two ends pays the sweep address twice, and each story counted both outputs.

## Admission

| option | |
| --- | --- |
| equal parts | A large node among 999 idle ones gets a thousandth. |
| half equally, and all that is spare by channels, as first built | A busy node with few channels grows by a thousandth at a time. On paper, writers whose measures are one apart can promise the spare 1.25 times. |
| **half equally, and half of the spare by channels and by use** | One busy node of 1,000 alike has 40% of the room after eight measures. Measures four apart promise nothing twice, in the cases that the test tries. |
| writers ask for room | Not built. It would serve a wallet with under one forward for each node, but five replicas would each grant the same room. |

The equal part holds even when the others are over theirs. Ending it there would protect forwards that are already made, but a node's own payments and closes are never declined, so one node could then stop all.

A round of the measure now begins every 500 ms and takes at most 30 steps, where it rested 500 ms after up to 50. The two were not measured apart.
With 500,000 channels, of which 30,000 keep changing, seven takeovers forwarded after 0.9 to 1.4 s. That is simulated time, which counts no CPU.

## Reservations, surplus and coins

| tried | result |
| --- | --- |
| Max-min shares of what the wallet holds | A small node won 1 of its 3 HTLCs, where it had won 2 with no sharing. The large one spent its half, and then got half of the rest. |
| **The same, with each node charged its confirmed fees** | It wins all 3. The charges come from the stories, so nothing is stored. |
| Claims past their node's share of the surplus go last | A small node closed 2 of 3 in time. A claim holds a whole coin, which the shares did not count. It is in the history as "Share preimages, both ends of a channel and the fee wallet among nodes". |
| The same, with a margin held back for raises | Still 2 of 3. We had guessed wrongly that rising bids were the cause. |
| **The node that has drawn the least goes next** | All 3, with less code. It needs no estimate of where the wallet runs out. |

## The simulator

Its payments each have one channel, so it tests what keeps nodes apart, and not what they share. Crossing payments, both ends and the wallet's parts have only the chain tests.

Of 8,000 seeds, 2,400 had several nodes, and none of those failed. Nor did any of 4,000 restores, 1,200 of them with several. Two seeds with one node found [a late penalty](bugs/pin-puts-off-the-blind-climb.md) and [a fault of the judge](bugs/judge-heeds-another-births-pong.md).
