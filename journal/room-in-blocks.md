# Sending only what the next blocks have room for

## The problem

Every claim went out as soon as it could, and premiums were to put them in order. That fails in three ways, since what is in a mempool cannot be taken back.

- A short wallet has no premium to order by. Our claims with days left took 2.9 million weight units of a mass close's six blocks, which have only half a block to spare, and [549 closes were late](bugs/mass-close-misses-the-sixth-block.md).
- A penalty that is only just worth its fee cannot pass any close. Behind 11,500 it [took five blocks](bugs/barely-worthwhile-penalty-waits.md).
- Each block raises the premium, so every waiting close was signed and sent again, although most could not be in the next block.

## The options

| option | result |
| --- | --- |
| Ordered closes pay full premiums from the distant HTLCs' loan | Mends the sixth block, and makes 499 closes late in another scene. Dropped |
| One replica spends the whole wallet | Mends nothing, and loses an HTLC |
| **Claims with over 72 blocks left wait while closes need the block** | None late. Other claims take 0.3 million units, and 18,111 packages are sent in place of 27,863 |
| One child for 32 commitments | Would save 19% of the weight, but any one peer could void it. Not built |
| A fee coin pays for the thin penalty | Turns its gain into a loss, when coins are fewest. Not built |
| Leave a tenth of each block free | Takes the mass close to 6.1 blocks. Not built |
| At most 1.9 blocks of closes are out | Built, and taken out. The thin penalty is in time. None of the 10,000 is late, and 17,214 packages are sent |
| Closes beyond 2.9 blocks wait at 0.5% over the going rate, and are raised in their turn | Built, and taken out. The thin penalty takes 2 blocks behind 11,500 closes, but 861 of those are late if fees rise by 5% before a burst of four blocks. The commit "Try the tail of a mass close at barely the going rate" has it |

Two blocks are what a penalty can wait, but that limit cost the closes their slack. With six blocks in two bursts of three, 1,780 of 10,000 were late, and none without it.
The six blocks are a main promise, and the thin penalty loses no money by waiting. So the limit was taken out, and commit cbebfff7 has it. No choice of bids serves both, so [that wait is a limit](bugs/barely-worthwhile-penalty-waits.md).

## Wrong guesses

- The closes that give way first bid 2% over the going rate, as before. A penalty that cannot pass the older, dearer ones bids those same 2%, and lost the tie. They now bid 1%.
- Equal closes first got room in the order of their ids, and coins by the value of their HTLCs. Some with room then had no coin, and closes with HTLCs came last, where the twentieth that they hold back put 703 of 10,000 under a jump in fees. Both then went by value.
- Counting each sibling as having our backlog, as the premiums do, would let one large cluster among twelve send only a sixth of a block. So the limit of 1.9 blocks counted our own closes alone.

## Relay

Bitcoin Core relays 14 to 35 transactions a second, so the 20,000 of 10,000 closes take 10 to 24 minutes to reach the miners, and a block that comes sooner cannot be filled.
With blocks at random times, that makes the last closes late in about one mass close of 9 at the lower speed, and one of 80 at the higher.
