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

## One insured rate

An HTLC is admitted only if the wallet can win it at the highest of the promised closes' rate, 75 sat/vB, and 1.5 times the going rate. A node asks in the same way before it releases a payment's preimage.

### What was measured before

**Stricter admission, measured.** Admission goes by the higher of its floor and the going rate, so we measured a higher floor by raising the rate. The wallet was the 0.39 BTC that is recommended for 100 channels, and 200 forwards of 1,000,000 sat were offered.

| safe up to, in sat/vB | 75, as in 0.6.0 | 200 | 500 | 1,500 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| forwards admitted | 200 | 200 | 67 | 8 | 4 |

Such a forward is worth its close and claim up to about 1,150 sat/vB. So the rule that loses nothing declines most forwards at all times, or takes a far larger wallet. A floor between the two only moves the rate at which this shows. None was adopted.

**A floor that is safe to 200 sat/vB, built and measured.** Up to 200 forwards were offered at 2 sat/vB, ten to a channel. Fees then rose, and every payer fell silent. Each cell has the figure of 0.6.0, and then the floor's.

| wallet | each forward | admitted | lost at 100 sat/vB | at 200 | at 500 |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 sat | 100,000 | 40, 10 | 8, 0 | 24, 0 | 40, 10 |
| 4,000,000 | 100,000 | 200, 70 | 56, 0 | 130, 0 | 200, 70 |
| 4,000,000 | 1,000,000 | 200, 70 | 57, 0 | 130, 0 | 176, 46 |
| 39,000,000, as recommended | 1,000,000 | 200, 200 | 0, 0 | 0, 0 | 0, 0 |

So it saves a wallet that is run at its limit from such a rise, and declines about two thirds of its forwards in every calm. These figures do not show that it loses more than it saves.

**Why it was not adopted then.** It was one number in `Rates::stress`, 134 for 50. With it, wallets that had to forward declined, and promised closes were late:

| scene | what it requires | with the floor |
| --- | --- | --- |
| [a granted burst](bugs/booked-forward-is-refused.md), 1,000,000 sat | 24 forwards of 50,000 sat are admitted | declined |
| one payer's flood, 1,000,000 sat | another channel still forwards | declined after 12 forwards of 12,000 sat |
| no close pending, 980,168 sat | a forward is admitted | declined |
| a neighbour that has spent nothing | 100 forwards are admitted | 40 |
| the recommended wallet for four channels, 25,399,079 sat | 483 forwards of 11,000 sat beside 483 tiny ones | declined, for a need of 35,407,797 |
| 100 promised closes beside far HTLCs, with their part of 14.08 BTC, at 50 sat/vB | all confirm in 6 blocks | 52 are late |

No floor for 200 sat/vB can pass the first. Those 24 forwards each have an expiry of their own, so their timeouts and outputs take 24 × 321 vB, or 1,540,800 sat at that rate.
29 of the 126 nearest chain tests fail too, one of them because this bug's scene turns right.

### What is different now

- **The closes were late because of the cushion.** That number also set what closes without HTLCs must leave in the wallet. The insured rate is now a figure of its own, which only admission and the recommended reserve read. The cushion stays at 50 sat/vB, and the promised closes are in time as before.
- **Such wallets decline.** That is the decision. A forward takes 84,000 sat where it took 28,000, and 31 chain tests were staged again for it, most by insuring 75 sat/vB.
- **Paying a rate is not winning at it.** The old margin of a half was exactly the rise, with nothing for a premium or a split. Admission now adds 15%, and values each coin less its input at the insured rate.
- **Promised closes count at the same rate, within two thirds of the wallet.** At 75 they would leave each forward 140,000 sat to book for its two closes, and the recommended wallet would admit a third as many in a burst. At four fifths of the wallet, as before, a small one would admit almost nothing.
- **A coin under 750,000 sat counted for at most 250,000,** since it was never split ahead of need. That rule is gone.

### Padding

Admission could also ask that an HTLC be worth its commitment with every slot full. At 200 sat/vB and 15 slots that declines every forward under 384,000 sat, which is most. So [padding stays a limit](bugs/padding-after-the-forward.md), which the slots bound.

### The sieges

`crates/claims/tests/chain/insured.rs` fills a drawn wallet with payments and forwards until admission declines, silences every peer, and raises fees, most often to exactly the insured rate. Three in ten also have an outage that leaves two to five blocks.
The first thousand lost one HTLC. A close that only our balance paid for was not counted when premiums were sized, so three closes bid 1.7 times the rate and left their claims five crumbs.

The aim was no loss in 20,000. We ran 14,833 more, with 104,134 HTLCs that were worth their fee, and **12 lost some**. Two of those were [a displaced claim that seemed pinned](bugs/displaced-claim-seems-pinned.md), and are won now.
The other ten were [a further bug](bugs/last-premiums-leave-crumbs.md): seeds 10738, 11133, 11146, 13097, 20932, 31204, 32610, 32959, 52558 and 52938. Each had an outage that left two to four blocks. None without an outage lost anything.

### The last blocks

Admitting at the ledger's 25% instead of 15% won seven of those ten by itself. We had guessed that it would win all. Tracing the plans of the others showed three faults that no margin mends. They were mended together, so their separate gains are not measured.

| seed | what happened | the rule now |
| --- | --- | --- |
| 32959 | Two replicas borrowed from a third, and both took its largest coin. The claim that was replaced lost a block, took that for a pin, and paid 560 sat/vB at 200. | While up to 64 claims are at risk and cannot each have a coin that pays for the dearest, one replica has all the coins. |
| 52558 | The rehearsal counted on a coin for the second block. A close with two blocks to spare took it. | The limit that held for late claims holds for every claim that the rehearsal puts last. |
| 20932 | A small HTLC took two coins, with which it could not pay the going rate. It still counted as competing, and kept them from an HTLC three times its size. | Such a claim is priced out, and so gives way. |

### Free slots

[Padding after admission](bugs/padding-empties-the-wallet.md) made the wallet short for HTLCs that were worth their padded close. A channel now counts with its free slots filled, up to what its HTLCs hold. No HTLC is declined for its size, only for the wallet's.

| forwards that the recommended wallet admits, at 50 slots | before | now |
| --- | --- | --- |
| 500,000 sat each, 50 to a pair of channels | 250 | 200 |
| 1,000,000 sat each, on two channels of their own whose closes are not promised | 84, computed | 17 |
| 100,000 sat each, likewise | 84, computed | 77 |

A channel whose HTLCs hold less than its close and claims cost, about 200,000 sat, takes nothing more. We did not build two other ways. Refusing a padded commitment lets any payer close a channel. Counting on the promised closes' part would make them late whenever a payer pads.

The writer does not know a forward's channels, so it books the most slots of any until the next measure. One channel without limits therefore slows bursts of large payments on all.

### Closes leave what was insured

No replica knows which HTLCs were admitted. But it knows how much room admission had, and that much of their need is insured. HTLCs beyond it cannot make a promised close late.

Two simpler rules fail by arithmetic, and were not built. With a third of the wallet as it is now, each batch of closes takes two thirds of what the last one left. With the whole need only in a wallet that does not cover the closes, the last few closes are always covered. So the insured sum falls only with the need, and a replica that restarts adds back what closed channels have spent.
The cushion alone still lost three of 509 sieges. A split for the closes was paid before any reservation, and a sender could raise a close from the whole surplus. Both now leave the cushion.
The sum follows the insured rate down, as admission does: an HTLC that came at 300 sat/vB is no longer insured at 450 once fees have fallen.

### The sieges again

Free slots leave a wallet so much to spare that the old sieges would pass for that reason. So half of them now count no free slots, and in the other half channels have 2 to 483 slots, which payers mostly fill. Eight in ten have an outage, and 15% have forty ordered closes.
Of 1254 fresh ones, from seeds 400000 and 410000 on, **two lost HTLCs**, both after an outage that left two blocks. Their wallets had the sum but [too few coins](bugs/large-coin-serves-one-last-claim.md), which the next change mends.

### Coins ahead of admission

Two kinds of siege were added for that. At the *brink* the wallet has up to three coins, and the outage leaves two blocks. In a *sudden* one that outage also begins as the last HTLC is admitted.

| the calm wallet | the two seeds | sieges that lose HTLCs |
| --- | --- | --- |
| cuts its largest coin, for each claim | both lost | 1 of 300 at the brink |
| and for each close | one lost | not run |
| pools its large coins, and cuts them to the average transaction | both won | 0 of 600 at the brink, and 1 of 40 sudden ones |
| **and keeps two coins for each idle channel, up to 100** | both won | 0 of 600 sudden ones, and 0 of 210 of the usual draw |

We guessed that cutting for the pending HTLCs would end it, but the sieges had always left two blocks for that split. A wallet with one channel is not cut ahead, since its only coin was then in a split when its close was ordered.
A second change output on a close was not built: a lone coin would still pay for only one close. Nor was a count of coins in the writer, which does not know a payment's channel.
That left [the block before the split](bugs/admission-precedes-the-first-split.md), which lost 1 of 100 sieges. A coin in a split now counts for one channel, and 0 of 600 lose. The other sieges give the split its blocks first, so their seeds are other scenes than before.
More coins take more inputs at the insured rate, so a wallet of a few coins and many channels admits about a tenth less. The 77 forwards above are 73.

### The cost to updates

At 3,000 updates a second over 40,000 channels, the median went from 2.41 to 2.61 ms, and p99 from 4.20 to 4.86, all of it in the writer's queue. That is for the whole release, and the cause is computed, not measured.
A step whose offers the wallet cannot cover first asks a majority whether they are forwards. That load's wallet covered about 16,000 channels with an offer, and now covers 2,300, so about half of its updates pay that round trip.

## A short wallet

Above the insured rate a wallet can still be short, and [kept as little as 81%](bugs/short-wallet-keeps-under-nine-tenths.md) of the best choice. Each row adds to the one before, over the same drawn scenes under flat fees.

| change | scenes | mean | under 90% |
| --- | --- | --- | --- |
| none | 39 | 96% | 4 |
| the exact choice for up to 16 channels, at a margin of 3% or 1% | 149 | 97.0% | 5 |
| no split against a pin | 149 | 97.8% | 3 |
| a margin of 0.5%, a judge that pays it too, and the heir below | 297 | 98.2% | 1 |

One of the three was our own doing. The part that replaces a batch was looked for by its first output, so a batch that had grown by a smaller HTLC lost its coins, and half of the optimum.
No margin above zero can keep 90% against a judge that pays none, since one HTLC may fit the wallet only by less.

## One planner: only a sketch so far

The ledger, the grants, the rehearsal, the holdings and the shares each predict the next, and the sender then picks the coin again. One function could choose the HTLCs, and schedule them by deadline against real coins and block space.
A sketch of 361 lines did that under flat fees, with no mempool, rivals, timeouts or replicas, and with all claims by preimage in one transaction.

| scenes, bidding 0.5% over | mean of the optimum | under 90% |
| --- | --- | --- |
| 1,990 short wallets | 99.9% | 3 |
| 1,930 of the last blocks, against a brute-force upper bound | 99.0% | 43 |

It planned 10,000 closes in 34 ms. Its choice is now in the ledger, as `plan/ledger/rations/exact.rs`. Its schedule has not been built into the engine, so it has neither won nor lost, and `plan/rehearsal.rs`, `broadcaster/dues.rs` and `broadcaster/last_blocks.rs` remain.
