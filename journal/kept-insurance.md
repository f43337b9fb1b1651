# The ledger keeps the insurance

## The problem

Admitted HTLCs were insured by a cushion inside the surplus, which only closes without HTLCs had to leave. [Own payments](bugs/own-payments-spend-the-insurance.md) spent it, and so did [blind claims](bugs/blind-claim-misses-its-last-block.md).

## The rule

`Ledger::reserve` takes the insurance out of the surplus in those two cases, and gives it to the claiming HTLCs as higher reservations. Every spender already keeps to its reservation and the surplus.

No record says which HTLCs were admitted. An offer with no incoming HTLC of its hash is taken for an own payment. That search visits every HTLC, so it runs only while claims are pending and some HTLCs are beyond the insurance, and at most once in 100 microseconds for each HTLC.

## Options

| option | outcome |
| --- | --- |
| Mark admitted HTLCs in the record | Not built. It changes the disk format, and knows nothing of HTLCs that are pending at the upgrade. |
| Serve own payments last | Not built. They would still spend the margin between today's rate and the insured one. |
| Keep the others today's whole insured rate | Not built. That rises with fees, and would take what a forward from an unguarded channel was admitted with. |
| Raise each reservation to 1.25 times the insured rate, or not at all | Won the open seed, and lost 2 of 240 fresh blind sieges that had been won before: 7000054 and 7001044. What was kept for the inputs of small coins, or was too little for a whole raise, could be spent by nobody. |
| Raise in three steps, and leave in the surplus what is too little for the first | Wins all three. Of 353 further blind sieges with ordered closes, [one lost an HTLC](bugs/unguided-closes-undercut-a-forward.md). None of 150 with sight did. |
| **The same, and give what is too little for a later step to the HTLC with the lowest rate** | Wins that seed too. Of 907 fresh blind sieges with ordered closes, [one lost an HTLC](bugs/blind-timeout-is-never-mined.md), as it does without this. None of 268 with sight did. |

The steps are the bare insured rate, a margin of a quarter, and the inputs of small coins.

## The price

While blocks tell nothing, a claim that meets a real pin has only its own insurance and the true surplus to outbid it.
