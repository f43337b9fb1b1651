# A batch that is cut to a short fee wallet spends it at once, so its smallest HTLCs are lost even if fees then fall

- State: limit
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_short_wallet_wins_what_it_can_pay_for_at_once_whether_fees_then_fall_or_rise` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** The wallet had two coins, and a silent payer owed 50 HTLCs. Blocks asked 50 sat/vB, and 35 from 12 blocks before the expiry. The wallet paid for 41 at the higher rate, and the peer took nine of 270,000 sat. The whole batch would have confirmed at the lower rate.

**Cause.** [The cut](short-wallet-claims-none-of-a-batch.md) brought this in. It goes out as soon as the close confirms, at whatever blocks ask then.

**Why the cut stays.** Without it, all 50 are lost unless fees fall. With it, the loss is limited to the smallest HTLCs, and a top-up saves those too.

**Tried.** [Keeping the dearest](cut-batch-drops-the-largest.md) lowered the loss from 7,160,000 to 2,430,000 sat.

We also built the delay: a cut batch waited until 6 blocks before its expiry. In this scene, with fees moving from 50 sat/vB while it waited, it won so many of the 50 HTLCs:

| new rate | 20 to 42 | 50 | 60 | 75 | 125 | 500 |
| --- | --- | --- | --- | --- | --- | --- |
| cut at once | 43 | 43 | 43 | 43 | 43 | 43 |
| delayed | 50 | 43 | 35 | 28 | 16 | 3 |

A fall gains at most 7. A rise by the same factor loses more at every factor tried, and up to 40. A delay until 11 blocks before gave the same figures for moves within it. So the delay was taken out again. It was not run in sieges.

**Why nothing can work.** The blocks before the move are the same in each column, so a rule spends the same in each by then. A third reader tried a hedge, which sends some at once and keeps the rest of the wallet for a fall.
To win all 50 at 35 sat/vB it may claim at most 26 at 50, and a steep rise then leaves it about those 26 where the cut has 43. Every HTLC that a hedge gains in one column it risks in the other.

**Bound.** The wallet wins at least 90% of what it can pay for when the claim is first due, whatever fees do once that claim has confirmed. It takes a wallet that is short at the going rate, after its alarms.

**Checked** by a second reader: a low bid for all 50 that is cut later is the delay again, and a claim's output is locked, so it cannot pay for the next. The argument stands. The bound said "whatever fees do next", but the test moves them only after some blocks, and a lasting rise before the claim confirms leaves what the wallet pays for at the new rate.
