# Dealing coins in an HTLC's last blocks

## The problem

After an outage an HTLC may have two blocks left: one for the close, and one for its claim. No block is left for a split, and a coin pays for one transaction a block.
Four mends had each added a case: who has a spare coin, how many changes a claim needs, when small coins give way, and when late claims wait. Testers then found [three](bugs/last-claims-share-coins-badly.md) [more](bugs/short-wallet-misses-a-last-rise.md) [losses](bugs/first-split-still-loses-a-race.md).

## The decision

Both blocks are rehearsed with the real coins, at up to 16 rates and with fewer closes if their claims would find no coin. The deal that saves the most gives each claim its coins and its rate.
It goes by the obligations, so a claim that has yet to appear has its place. The four cases are deleted. The code is in `crates/claims/src/plan/rehearsal.rs`, `broadcaster/dues.rs` and `broadcaster/last_blocks.rs`.

With a coin for every transaction and a wallet that is not short, nothing is rehearsed. Claims with blocks to spare are still dealt by [the ledger](fee-wallet-ledger.md) and [the holdings](held-change.md).

One ranking of all claims by value for each satoshi was the other option, and was not built. The ledger is that ranking already, and these losses came with enough satoshis and too few coins.

## Measured

`what_is_lost_over_many_scenes` in `crates/claims/tests/chain/last_blocks.rs` draws up to 12 channels, a wallet of 0.6 to 2.6 times their need, and a rise of up to 25%. Many of its scenes cannot be won whole.

The first 300 owe 4,314 million sat. Millions that expire:

| blocks left | fees | before | now |
| --- | --- | --- | --- |
| 2 | flat | 70.9 | 61.3 |
| 2 | rising | 343.2 | 174.2 |
| 3 | flat | 4.0 | 4.2 |
| 3 | rising | 32.1 | 35.1 |
| mixed | flat | 17.0 | 11.7 |
| mixed | rising | 80.1 | 59.6 |
| 10 or 12 | both | 22.1 | 22.1 |
| all | | 569.4 | 368.2 |

53 scenes lose less and 11 more, and the fees grow by 15.8 million. 1,000 sieges with an ample wallet are the same to the satoshi.

2,000 sieges with a short wallet lose 260.3 million sat where they lost 253.7, in 117 sieges against 113. Three of the four were read. Each parts from its earlier run long before the last blocks, and the peer then draws other moves. No fault of the deal showed in them.

## Mixed expiries

A batch holds HTLCs of any expiry, so [those that could wait took the last coins](bugs/far-htlcs-take-the-last-coins.md). `what_is_lost_over_many_mixed_expiries` draws such scenes, and counts what expires within ten blocks.

| rule | scenes | millions lost, before and with it | better | worse |
| --- | --- | --- | --- | --- |
| those in their last block always go alone | 60 | 50.6, 50.3 | 2 | 10 |
| those in their last two always do | 60 | 50.6, 47.3 | 2 | 7 |
| they do if a rehearsal saves more so, with the rest paid from any coin | 160 | 135.3, 129.6 | 8 | 5 |
| with the rest paid from the deal's budget | 160 | 135.3, 126.9 | 8 | 4 |
| and far HTLCs keep their weight in a whole batch, as chosen | 160 | 135.3, 120.8 | 8 | 4 |

Dividing always costs a tight wallet a transaction and a coin that it may lack. Three of the four worse scenes lose under 140,000 sat more.
The fourth loses 1,096,000 more, since twelve far HTLCs of 2,000,000 sat take their reservations with them when they leave. Eleven of them were then claimed, which the count leaves out. 100 scenes with one expiry to a channel lose the same as before.

## What failed

- Winning all at any margin, however thin, lost 20 HTLCs to a rise of 12% where 19 could be insured. All now have to have 6%.
- A margin that counted up to 50% exposed one small HTLC to insure the others against rises that are rare.
- Rehearsing only the claims in their last chance spent on premiums what the claims with one block to spare needed.
- A least rate of 2% over the going rate lost the sixth HTLC of eleven coins. It is half a percent.

## What is left

The deal is greedy, and guesses which coins the claims with blocks to spare will take. Some scenes lose more than before, mostly after a rise or with a wallet under its need.
