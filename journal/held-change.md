# A pinnable transaction holds only its reservation and the surplus

## The problem

[The ledger](fee-wallet-ledger.md) reserves satoshis, but a pin holds up whole coins. With [a pin on each coin](bugs/pins-hold-every-coin.md), another channel lost an HTLC whose reservation was unspent.

## The decision

The change of a close or of a timeout counts as if it were spent. A claim that finds no coin small enough has one split off, in a transaction that spends only our coins. A claim by preimage has no such limit, since nobody can pin it before the expiry. The rule is a pure function, in `crates/claims/src/plan/holdings.rs`.

We had planned to split ahead of time for every HTLC that is near, and did not build that. A payer could set it off for free, by holding an HTLC and then settling it. A split now needs a claim that is going on chain anyway, and costs that claim a block.

A claim passes the limit in two cases: its HTLC is due within two blocks and [no other such claim needs that coin split](bugs/late-closes-take-whole-coins.md), or a split would cost the others about as much as it freed.

The split has one sender, as any claim has. A replica keeps its choice of coins for a block, and gives way once another's split has replaced its own.

## What it costs

| measure | before | after |
| --- | --- | --- |
| What a short wallet keeps of the optimum, with no pin | 96.5% | 95.7% |
| Sieges of a short wallet that lose a reserved HTLC | 12 of 3,000 | 0 of 3,000 |

Six silent peers cost a wallet of one coin 168,393 sat, and one of twenty coins 152,766. A pinned claim also no longer climbs with the coins of another pinned claim. So where the surplus lies in a few coins, it may not reach all of it.

## What failed

| tried | result |
| --- | --- |
| Splitting one coin a block | Of 80 promised closes on 16 coins, 58 were in time, and 68 with a better choice of coins. A split now takes several coins, and all 80 are. |
| Letting a climb have a split at any cost | The splits' fees used up the reservation that they were to protect. A climb now pays for its split from the surplus. |
| Letting one pinned claim take another's coins | The loser turned to the reserved coins. 3 of 1,500 sieges lost their HTLCs. |
| Splitting in a short wallet whenever that frees more than it costs | It kept 94.9% of the optimum. There a split must now free twice its cost. |
| A budget of five times the going rate for a split | One siege of 3,000 paid 4.6 times that rate. The budget is now four times. |

The test of the first 60 short sieges no longer had one that spent its surplus. That path came in 2 of 150 sieges before, and in 1 of 450 after. The test now goes on until one has met it.
