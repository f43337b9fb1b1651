# Admission and the ledger keep the same books

## The problem

Testers lost three admitted forwards under flat fees. Admission counted coins that were [spent](bugs/forward-on-neighbours-spent-coins.md) or [stuck](bugs/forward-on-a-stuck-closes-coin.md), and a close that the ledger [did not reserve](bugs/neighbour-spends-incoming-close.md). The alarm, the split and the withdrawal each had a further sum, at face value.

## The decision

`Wallet::worth` is the one valuation: what each coin brings at the going rate. The ledger, the alarm, the split and admission all call it.

Admission alone also takes off what claims have offered. The ledger must not, since replicas see different mempools and have to agree without talking. It charges those fees as it deals out the grants.

| question | chosen | why not otherwise |
| --- | --- | --- |
| Does the change of a pending claim back forwards? | Yes, if the claim could follow the rise that admission allows for, or is cheap to replace | If it never did, each mass close would stop all forwards. If it did until the claim stuck, the forward would be admitted just before the rise. |
| Whose need does an offered fee lower? | That of the promised closes, and then its node's | Taking it only off the wallet counts it twice, and would shrink an idle node's guaranteed part. |
| Which incoming closes does a short wallet reserve? | Those with an offered HTLC's hash, by value over cost | Admission takes the dearest channels, which needs no index. Reserving those first would let a peer's padding displace a large HTLC that is due. |
| When does a node's part against pins leave the others? | Once a block has passed its timeout over | Setting it aside for every pending forward would cut reservations in a wallet that covers them all. |
| How long does a yes from `may_forward` last? | A minute, and its booking as long | If the booking ended sooner, a slow node would be given the same room twice. |

## A wrong guess

We first let no coin of a priced-out claim back a forward. Six closes that were not worth their fee then held all four coins of a wallet, for 5,000 sat each, and stopped forwards for good.
