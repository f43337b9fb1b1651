# Coins follow obligations, and one rate is insured

## The problem

Nine open bugs lost HTLCs for want of fee coins. Three redesigns had unified how satoshis are counted, but a coin serves one transaction a block, and a split takes a block. Most of those scenes had one coin and an outage that left no block for a split.
Most also came through a door that admission did not guard: a payment to the node itself. And admission went by 75 sat/vB, while the wallet was sized for closes at 200.

## Three small changes

| change | mends | alone, it fails |
| --- | --- | --- |
| A divided batch's coins go to the part that replaces it | [the underpaid batch](bugs/underpaid-batch-keeps-its-coins.md) | 0 of 723 chain tests |
| A channel's claims by preimage ignore size classes | [unequal HTLCs](bugs/unequal-last-htlcs-need-a-coin-each.md) | 0 of 723 |
| The wallet is split in calm times | [the needless child](bugs/needless-child-takes-the-split.md), and unequal HTLCs | 5, which required a loss or a lone coin |

The scenes of a lone coin now begin their outage before the HTLCs come, so that the last blocks' code is still met. That includes those that went on passing, since a coin that is split in good time wins them for another reason.

The first trial cut pieces down to twice a close at the going rate. At 2 sat/vB that is 1,844 sat, which at 200 is less than its own input. A piece now pays for a claim at the insured rate.

With all three, 60 drawn scenes of mixed expiries lost 35.2 million sat instead of 42.1. Fifteen were better and three worse. In none of the three was a coin split in the calm, since the wallet had nothing to spare, so the shared batch is the cause:

| seed | more lost | what happens |
| --- | --- | --- |
| 1 | 2,620,649 | Nine later HTLCs ride with one in its last block. Five splits in a row then take 46,000 sat of a wallet of 409,490, and 52,000 more go on an HTLC that has expired. Two HTLCs of 1,935,257 sat are left out. |
| 34 | 511,009 | Twelve far HTLCs of 2,032,714 sat ride with one in its last block, and take every coin. The measure counts only ten blocks, so it misses that those 24 million are won. |
| 36 | 707,954 | After a rise to 56 sat/vB, one batch of ten takes all five coins, and another channel's claim has none. |

Those wallets hold less than their HTLCs take at 75 sat/vB, so admission would have declined the HTLCs.
