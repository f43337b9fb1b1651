# Fee coins: one address, shared out by hash among the replicas that are up

## Problem

A commitment's fee is fixed when it is signed, so in a spike each close needs a child with a confirmed coin.
About 2,200 fit a block. Two replicas that spend one coin evict each other's closes, and coins that belong to
a lost zone are missing just when they are needed. Agreeing on each coin through the quorum would add a round
and a flush to every bump.

## Design

All five hold the key to one address. A coin's user is the first replica that is up, in an order hashed from
its outpoint. Each replica ranks all claims by deadline and deals them out: a claim goes to the first in its
channel's order that still has coins. This rests only on confirmed data, so they agree without talking.

Once a transaction is in the mempool its coins belong to the claim, and whoever takes the claim over reads
them from there. A sender checks that a new coin is unspent in the mempool just before it signs. A
disagreement therefore costs a retry, never money.

## Options measured

Five real replicas and the simulated chain, in simulated time. 10,000 closes have 6 blocks, at rates from 50
to 80 sat/vB. Each cell gives the blocks taken and the closes that were late.

```sh
cargo test --release -p quorumwatch-claims --test chain studies::coins -- --ignored --nocapture
```

| coins | commit | 11,000 coins, a zone down | 2,500 coins, a zone down | 100 coins: 200 closes, then 100 due in 1 block |
| --- | --- | --- | --- | --- |
| **pass on, and yield to urgency (in use)** | | 5, 0 | 5, 0 | 3, 0 |
| a fixed fifth for each replica | 3aedaca | 5, 0 | **over 30, 6,426** | 3, 0 |
| stay with the claim that took them | 8e269f6 | 5, 0 | 5, 0 | 4, **100** |

The fixed shares were by hash, so two fifths of each block's change went to the dead zone. An address for each
replica would not leak like that, but would be left with 1,500 coins, under a block's worth. That was not built.

| coins, all replicas up | blocks | late | packages sent |
| --- | --- | --- | --- |
| 1,000 of 1,000,000 sat | 11 | 4,010 | 16,547 |
| 2,500 of 250,000 sat | 5 | 0 | 14,728 |
| 15,000 of 250,000 sat | 5 | 0 | 33,793 |

### Why 1,000 coins send so many

That row was once 3,987 and 12,913. The whole change comes from the rule that a replica no longer waits its turn
for a close that has let a block pass and has at most one left, which was added for slow senders. With too few coins
thousands of closes are late, so all five try each at once, and the node takes the first.

| who steps in | late | sent | accepted | refused as an underpaid replacement |
| --- | --- | --- | --- | --- |
| nobody | 3,987 | 12,913 | 12,021 | 892 |
| the second in turn | 3,987 | 13,550 | 12,020 | 1,530 |
| everyone, but only for the last block | 4,010 | 13,944 | 12,024 | 1,920 |
| **everyone, also once it is late (in use)** | 4,010 | 16,547 | 12,021 | 4,526 |

All four take 11 blocks and pay 1.62 times the least fee. So the extra packages cost signatures and calls, and no
money. The rule stays: a late close is the one that can least afford to wait for a slow sender.

## The reserve

My guess was that each close needs a coin of its own. It does not: change is confirmed with its block, so a
little over one block's worth keeps every block full, and with fewer replacements. But that holds only if the
replicas refill the mempool between every two blocks, and real blocks sometimes come seconds apart. It also
spends the same sum: 1,000 coins of 250,000 sat ran dry after 5,641 closes. So the recommendation stays at a
coin for each channel, up to 15,000. An operator short of capital loses little by going down to about 2,500
coins, as long as their sum covers the fees.

## Taking money out

The reserve for 10,000 closes is 25 BTC, and at first nothing could take it out. `fee-wallet withdraw` runs beside
a replica and pays only the sweep address, so it needs no new request, vote or right: whoever can run it holds
the seed already.

| question | choice | why not the other way |
| --- | --- | --- |
| Who asks the replicas? | The operator's certificate | A replica's newest connection wins, so a second caller with its certificate would take its answers |
| What is the reserve? | Coins nearest to 250,000 sat, none counting for more | By sum, one large coin would pass, and pay for one close at a time. By number, dust would pass |
| How is a fee raised? | Each waiting transaction is signed again with the same coins | Regrouped, one replacement would have to pay for several that it evicts |
| How high? | Up to 1.5 times the next block's estimate | A penalty bids twice that estimate, and must win a coin that both take at the same moment |

No lock keeps a claim from taking a coin between the last check and the broadcast. If the withdrawal then
replaces a close's child, that close loses a block and is sent again from the reserve.

My guess was that the replicas needed no change, since a sender checks each coin in the mempool. With 1,850 of
2,100 coins in a stuck withdrawal, 150 closes at 100 sat/vB did all confirm in the next block. But the plan counts
confirmed coins, so once the reserve was used up it still saw enough for all, and took none back for urgent
claims: with 3 coins kept and 9 closes, the three least urgent confirmed first. Now a replica that finds no coin
where the plan counted one searches the mempool for withdrawals, once a block, and leaves their coins out.
Leaving out every coin that the mempool spends would be simpler, but each replica checks only its own share, so
their plans would differ in every mass close.

## Not built

- **One child for many commitments** would save about a quarter of the weight. It works only while each
  commitment gets into the mempool alone, since a package is one parent and one child, so it fails in the
  spike that it is meant for.
- **Chains of unconfirmed change** would tie unrelated closes together: one replacement evicts all after it.
- **A wallet on disk** would save the scan at a start, but would be one more thing that an old disk gets wrong.
