# A failure is stored, and outranks a later preimage

**The problem.** An offered HTLC counted as paid whenever its node held the preimage. A retry has the same hash, so [a refunded forward turned into a paid one](bugs/failed-payment-turns-paid.md).

| option | verdict |
| --- | --- |
| Share a preimage less widely | Built first. It mended one scene of three. |
| A final timeout outranks every preimage | It needs no storage, but an HTLC that was told as paid would then fail. |
| Agree on each outcome by ballots | It would also order a failure and a preimage that come in the same moment. It costs two rounds for each channel of a mass close, and a preimage cannot wait for a majority. |
| The channel refuses the later preimage | A reorg of over six blocks would then leave a paid HTLC failed for good. |
| **Store the failure as a fact, and hide the preimage from the node** | Chosen. Facts merge by union, so the order of copies does not matter. |

Only the first and the last were built.

A replica stores a failure once it has caught up and knows no preimage. It tells of a preimage from another channel once it has caught up with any two peers and knows no failure.
So [both can be told](bugs/failure-and-preimage-both-told.md) only if they come within one catch-up, about 0.1 s, or while the only replicas that have the failure are away. The failure then stands. We have taken that HTLC back, so neither answer loses money.

An HTLC that the close lacks [still yields](bugs/paid-htlc-told-failed.md) to a preimage. So does one whose preimage its own close shows after a deep reorg, and one that full disks had no reserve to store.

Release 0.5.0 cannot read the new facts. Its replicas are sent none, and clients get them at the end of the answer, which that release ignores.
