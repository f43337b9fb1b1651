# No transaction holds more of the fee wallet than it could pay

## The problem

With no fault, [964 of 1,000 HTLCs expired](bugs/stuck-close-holds-spare-coin.md) beside 3 BTC. Testers found six more such scenes. In each, a transaction of ours that could not confirm held coins that others needed, and was too dear to replace.
[The earlier limit](held-change.md) feared only pins, and let a claim hold the whole surplus. But a rise in fees strands a claim as surely as a pin does, and today's surplus is tomorrow's reservation.

## The decision

| transaction | how it keeps the rule |
| --- | --- |
| a claim | It holds what its HTLCs are worth, or twice its fee, and some change. If every coin is larger, one is split for it. |
| a split | It may hold any coin, since it can always confirm: its budget is four times the going rate, worked out again after each block. While claims wait, it aims at the next block. |
| a withdrawal | We cannot raise it, so claims first take the coins that it keeps. |

The change is three coins, which is the largest coin that is not split ahead of need. It is a hundredth of the wallet if that is more, or a wallet of many large coins would need a split for every close.
It is at most half of the wallet for a claim that a rise to 75 sat/vB would price out. Three coins may be all that a small wallet has.

## Options

| option | result |
| --- | --- |
| Never send a split that is priced out | It passed the scenes at a flat 900 sat/vB. With a split sent at 650 and a rise to 900, it lost 59 of 60 HTLCs. |
| Let a small split for the waiting claims always replace the reserve's | Not built. It has to pass the large one's whole fee, so hurrying the large one costs no more and makes more coins. |
| Cap only closes and timeouts | Claims by preimage, and all claims while nothing was reserved, still took the large coin. |
| Hurry the reserve's split, and never replace it | Not enough. A top-up of 5,000,000 sat gives 17 pieces, so of 40 closes with three blocks left, most would be lost. |
| **Cap every claim, hurry the split, and replace it only if it has too few pieces** | Every scene wins all of its HTLCs, or what a short wallet can pay for. |

The cap has a trap. It turns claims from a large coin to worn ones, whose inputs no budget allows for. So those are left alone while a large coin can be split.

## What remains

A claim in its HTLC's last block takes any coin, and so does one whose split is stuck at the miners. Waiting would surely lose, and holding only may.
The only channel's close may hold a small wallet's only coin. If it sticks, a later channel gets no forward, but can still lose a small payment that it receives.
