# A short fee wallet can win a fifth less than the best choice of claims would

- State: open
- Harm: money
- Found by: the developers
- Test: `a_short_wallet_keeps_95_percent_of_the_optimum_under_flat_fees` in `crates/claims/tests/chain/optimum.rs`

**How it showed.** Of 39 drawn scenes under flat fees, four keep under the promised 90% of the exact optimum, and the worst 81%. The mean is 96%.

**Cause.** The ledger chooses greedily, and margins and splits take fees that the optimum does not pay. Those four wallets pay for only one to three channels. In the worst, four transactions leave 14,000 sat, which is too little for a claim of 2,145,139 sat on a channel that is closed already.

**Traced,** from the mined transactions:

| seed | keeps | wallet | what happens |
| --- | --- | --- | --- |
| 11 | 81% | 146,537 | It closes the optimum's two channels, and leaves 2,145,139 sat out of the first batch, where it would have cost 12,375. The optimum takes 98.9% of the wallet, so the least margin of 3% rules it out. The 22,054 sat that are left lie in three coins, too little for a claim of its own. |
| 3 | 86% | 104,558 | It closes the second best channel. The best, with two claims, takes 98.8% of the wallet. |
| 14 | 87% | 340,121 | A split takes 13,988 sat, and 15,940 are left in small coins. One more claim, of 2,280,860 sat, would have cost 12,210. |
| 39 | 89% | 152,558 | It closes two channels and claims down to 377,988 sat on the first. A third, with 3,394,068 sat for 41,974, no longer fits, and 21,240 sat then go on two lone claims of under 100,000. |

An exact choice could mend seed 39. Seeds 11 and 3 also need a margin of about 1%, and seed 14 needs the split to be weighed against a claim.

**Tried.** [Trying the dearest channels first](short-wallet-drops-the-dearest-htlc.md). The worst scene was at 61% before.

**Left to try.** An exact choice when the wallet pays for only a few channels.

Comparing plans [by their gain after fees](small-htlcs-take-the-only-coin.md) leaves these four scenes as they were.
