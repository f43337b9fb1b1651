# One price rule, and an offered HTLC's true deadline

## The problem

A claim's bid climbed by a count of the blocks that had passed it over. Each honest miss that burnt an HTLC got an excuse, and each excuse helped a pin.
By 0.4.0 a claim had four counters, and a restart guessed them back from the fee in the mempool. Three open bugs paid 4,275,000 sat of an HTLC of 5,000,000
with no attacker, and a fourth let a pin win one. Every offered HTLC was also due 18 blocks after its expiry, which is right only for a `cltv_expiry_delta` of 36.

## The options

The first two were tried in a throwaway copy, and their code was not kept.

| rule | result |
| --- | --- |
| By height alone, with no memory | 31 chain tests and 346 of 1,500 sieges failed. A claim that never had a chance opened at its budget. |
| By the blocks since the first funded bid | No siege failed. Nine tests did, and at a delta of 36 an outage of 16 to 18 blocks cost more than before. |
| **The same height, and a climb only if the last block shows a reason** | The scenes of eight open bugs pass, all at a delta of 36. |

The height says how far a climb has come, and the last block says whether there is one. So no miss has to be counted or excused later.

## What each part gained

| part | without it |
| --- | --- |
| A claim on HTLCs opens above the next whole sat/vB, and a block's rate is rounded up | A pin at 4 sat/vB and a rise from 2 to 2.9 look exactly alike, since nodes round down. That was why no count could pass both scenes. |
| An old block tests no bid | Five scenes of a catch-up pay 4,275,000 sat, where they now pay under 20,000. |
| Old blocks show by their ages falling, not by their age | Clocks that were 3 minutes fast made a pin of 150,000 sat cost 85% of its HTLC. |
| The height is stored and copied | After a blackout, the climb past a pin starts again, and is not there in two blocks. |
| A climb stops at twice what a block can have asked, where that explains the miss | Not measured. A claim that had waited long would go to the money at risk. |

The height is that of the first bid that a block with room left out, and not of the first bid. So our own backlog and a catch-up start no climb, and most claims store nothing.

## The sieges

| of 20,000 | 0.4.0 | now |
| --- | --- | --- |
| failed | 1 | 0 |
| lost an HTLC with no chance | 149, for 167 million sat | 156, for 163 million |
| left open at the end | 281 million sat | 264 million |
| our fees | 2,893 million sat | 2,863 million |
| late or lost by an unseen rival | 185 | 157 |
| late behind a pin over the budget | 0 | 3 |

Any change to the replicas changes what each seed does, and the second run has the fee wallet's ledger too. Three earlier runs of the rule lost 192 to 194 million sat in 151 to 155 sieges, so that sum is noisy.

## What failed

- Opening above the next whole sat/vB whatever the wallet held left 4 HTLCs of a flood unclaimed, in a wallet with 4% to spare. It now yields like any premium.
- Insuring every late penalty made a cheat during a partition of 20 blocks dearer than before. Only the third block is insured, or a later one after a miss. A penalty that is late already is no longer insured after a restart.
- Announcements doubled the insured bid, to over 1% of what the penalty took. They now stop at 0.8%.
- At first only the very last block counted. A peer that kept a claim out of our mempools for one block then took its bid back to the start, which one siege found. A block for which the claim had no bid now changes nothing.
- A review found that a catch-up never ended while blocks came under a minute apart, so a pin won. It now ends two blocks after its last sign.
- It also found that closes which only waited for a coin got a height, and one empty block then made them pay 2.5 times as much. A commitment without its child has made no bid, and a lone empty block tests none.
- Outbidding a pin and insuring the third block each had 0.8%, and one siege of 20,000 paid 1.07% of its channel. They now share one budget.
- We guessed that the majority round before each broadcast would spread the height. It sends a record only if the summaries differ, so the height had to go into the summary.

## What it costs

- A hidden pin makes a penalty pay up to 0.8% of what it takes. The test that allowed 28 sat/vB there asserted the old policy, and now asserts that bound.
- If miners drop a claim that our nodes keep, during an outage, that cannot be told from a pin. The claim then bids what is at risk as soon as a majority is back, where 0.4.0 spent one block to find out.
- Without `getblockstats`, an HTLC that has been wholly at risk for 7 blocks bids 12 times the estimate at once.

## Where the delta lives

| place | why not |
| --- | --- |
| The incoming HTLC's expiry | The payer chooses it, and an adopted channel hides it. |
| The step or the update | They are hashed. A step that is sent again after the delta has changed would not be known as a repeat. |
| One value for the cluster | Raising it would give pending HTLCs time that their payers never agreed to. |
| **The proposal, and then the record** | It takes 2 bytes for each update, and one log entry when a channel's delta changes. |

## Figures that are no evidence of the going rate

| the figure | what counts instead |
| --- | --- |
| an [unfit node](../docs/chain.md#unfit-nodes)'s, while any node is fit | the other nodes' |
| an estimate of over 12 times the last block's rate plus 50 sat/vB, which fewer than three nodes give | 4 times that block's rate. A claim in its last block believes the estimate |
| a block that is half our own claims | the last block with room. Its rate falls with three nodes' estimates, if those had reached it and are now under the last three such blocks. A claim that has waited for its last block still bids it |
| a mempool floor that is over twice the last block's rate and the floor that three nodes reach, and an estimate that only repeats it | the other nodes'. If it is also twice the going rate, that replica leaves its turns and its coins to the others. Once none of them has been able to send for 10 s, a claim that cannot wait pays it |
| a floor that 25,000 vB or more of our own bids may have lifted, and an estimate that only repeats it | the node's figures from before, until the next block |

A block's rate is what its cheapest tenth paid. A block that is half our own transactions, or our [siblings'](../docs/nodes.md#siblings), is not read. Nor is the first that is
under three quarters full. A commitment with over ten HTLCs is ours only if our child paid for it.
