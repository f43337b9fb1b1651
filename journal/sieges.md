# Sieges

A million seeds passed while a peer could take an HTLC by replacement cycling, and while a penalty could pay 45 of its
50 million sat. The simulator's peer only ever handed valid transactions to the miner, all replicas shared the miner's mempool,
and the estimate was exact. The checks had the engine's own assumptions.

## Five mempools

All nodes share one ledger, and each has a mempool with the full admission rules. A transaction is announced to every other node
with a due time, and judged there anew. So split mempools need no special case: two rivals sent within the relay delay make them.
Without the settings there is one mempool, as traces require.

Two ways to read one node were weighed, on paper. Swapping a node's mempool into the chain would have kept every method as it was,
but each read would take the server's write lock, and five replicas fetch full blocks at once. A borrowed view won. The server needs no
timer either: only a call can see a mempool, so each call first delivers what is due.

## A kind of run of its own

The hostile peer could have joined the storm. But there a claim may be late for twenty reasons, the HTLCs are too small to fight over,
and the calm waits for each claim before it mines. So a siege keeps the cluster nearly well, and judges every block. The storms
got the five nodes too. With wrong estimates left on in their calm, 24 of 1,000 seeds failed, nearly all on the rule that a sweep
takes 20 blocks, where the manual allows 144. That rule stayed as it was, and the estimates are mended when the calm begins.

## Judging a loss

"Nothing is lost that could have been kept" needs a price for keeping it. Two ways were weighed:

- Limit the peer to what the budget can beat, and allow no loss. It is simple, but never meets a rich peer, who is the one that makes us burn.
- Let the peer spend anything, and work out from the miner's mempool what each block would have cost us. This was built.

A block is a chance if that cost is under 30% of the HTLC, which is below every share of the budget. So the judge needs none of the
engine's arithmetic, at the price of saying nothing between 30% and the budget. Fees are judged when sent, not when mined,
since any of them could have been.

| sieges 0 to 999 | the first release, c3ff13a | after the rebuild |
| --- | --- | --- |
| failed | 279 | 0 |
| of those: burnt; late claim; late penalty; not back in a second; lost; false alarm | 122; 93; 26; 32; 5; 1 | |
| HTLCs kept, in millions of sat | 1,821 | 2,536 |
| lost with no chance | 88 | 8 |
| our fees, over the blocks' own rate for the same weight | 8.8 times | 4.5 times |

A siege stops at its first failure, so the first column's sums are of shorter runs, and most of its losses show as late claims.
For that column, the release was built with today's simulated chain, peer and judges.

## What they found in the rebuilt engine

The rebuilt engine passed its directed tests, and failed 39 of 3,000 sieges.

| fault | cost |
| --- | --- |
| A claim at its limit, knocked out at the miner alone, stayed in our nodes and was never announced again. | a 5,000,000 sat HTLC |
| A pin on one small HTLC, at the miner alone, held up the whole batch. We scattered only for a rival that we saw. | penalties late without end |
| Blocks that passed over their pinned commitment counted as our misses, though we had bid nothing. | 2,121 sat/vB in a market of 50 |
| A node left out the last block's rate when its own estimate covered it. With mixed lags, both medians were then too low. | a penalty at 4 to 8 sat/vB in a market of 20 |
| A child listed one fee coin twice after an eviction. | an invalid transaction |
| The parts of a split batch all took its fee coin, and refused each other. | a quarter more in fees |
| Where no node knew a rate, a pinned penalty was scattered only after three misses. | a late penalty |
| After a fall in rates, a stale estimate hid that a block had skipped a claim, so it was not announced again. | a late timeout |
| When a majority returned, the first replica to notice ignored the quotes of those that had not yet, and used its own wild one. The cause was read from the log and the code: the seed had moved before the fix. | 2,049 sat/vB in a market of 150 |

The three misses had been left on purpose: scattering at once failed the test of a penalty on stale estimates. A penalty's blind reach is a
share of what it takes, and a part takes little. Parts now keep the reach of the whole, and both tests pass.

## Where the judges were wrong

- The first lie had our node sign *our* commitment again with no HTLCs. The rules allow that, since it is the node's own word, and the
  judge then waited for a commitment that no longer existed. A peer can only lie about its own.
- A preimage counted as known once any replica read it, also one that was cut off. It now counts once three hold it.
- Splitting our own batch looked like a burn, since one part must pay the whole batch's fee. The reverse holds too: an output whose
  batch already pays more than its sure budget has no chance while another of its outputs is pinned.
- A block just after an unseen cycle was counted as a chance, though our nodes still held the claim.

## Speed

A siege takes 51 ms of CPU (8,000 in 52 s on 8 idle cores), so a million take about 27 minutes on 32. The aim was ten, and it
was missed. The profile is flat: no function but `memmove` has 5%. What
was done is to skip the blocks in which nothing is due, and to mine as soon as every claim is winning. Only a claim that is due,
affordable and losing gets the full 8 s.

## The mass close with five nodes

One block shows the jump in fees before the closes are ordered. Without it nothing could tell a node with a stale estimate the new rate, and
10,000 closes need nearly five of their six blocks. The two later rises come unseen. Each row is one run at full size.

| engine | machine | blocks | late | fees over the least |
| --- | --- | --- | --- | --- |
| 8d9e8b7 | 32 cores, load 70 to 110 | 8 | 440 | 1.50 |
| 960757f, which first sends what the next block would not take | the same | 7 | 18, whose raises were 0.2 s too late for the relay | 1.42 |
| 020798b, which keeps a backlog's premium longer | the same, and a freeze took 3.3 s | 9 | over 2,200 | 1.84 |
| 020798b | 8 idle cores | 6 | 0 | 1.42 |

With blocks 5 s apart and 2 s of relay, a replica has 3 s to sign its raises, so the run measures the machine as much as the rule. In the
first two, over 3,000 claims were raised from 87 to 88 sat/vB, which gains nothing. That waste is still there.

## Scattering gave up the joint budget against an unseen pin

Seeds 41079 and 237099 of a million (at 5ef8401) fail "nothing is lost within the budget". The judge is right. [One budget](overpaying.md#one-budget-against-a-hidden-pin) has since mended it.

In both, the peer gives only the miner one preimage claim of 83,433 vB on all 25 HTLCs of our commitment. It pays 158,486 and 237,729 sat.
After a skipped block `scatter_pinned` sets the larger HTLCs apart, one each, and nothing joins them again. Each part climbs to its own
limit, 150,000 sat at most, and each would have to replace the pin's whole fee. All 25 are lost, though their joint budget covers the pin.
With `scatter_pinned` switched off as an experiment, both seeds pass. That is no fix: one heavily pinned output would hold up its batch.

The parts must be joined again well before they reach their limits, since the joint claim has to replace their summed fees in our own nodes.
`regroup` must then neither split it by its holders nor scatter it again. Joining early can lose where outputs are pinned one by one.

## The million at aae7a8a

Seeds 0 to 999,999 at be3dabd failed five times. Two were the hidden pin above. Three were the oracle's: two took a disk for current although its stand-in had voted, and one saw puts in the simulator's order of sending.
With those mended, the same seeds at aae7a8a fail only for the pin. Of 360,000 further sieges at be3dabd, two fail, and neither has been diagnosed: 2192218 has a late claim, and 2298464 a false alarm about fee coins.

A second reading found three judges looser than they need be. A late penalty may pay up to 3.2%, where the rule is 0.8%, whether or not it was first seen late. Any larger replacement may match the rate of the one before,
not only a part of a split batch. And no anchor child's majority read is held against its parent's block, where only a block that was undone needed excusing.
