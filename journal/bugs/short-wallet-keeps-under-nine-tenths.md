# A short fee wallet can win a fifth less than the best choice of claims would

- State: fixed
- Harm: money
- Found by: the developers
- Test: `a_short_wallet_keeps_90_percent_of_the_optimum_in_each_scene_and_95_on_average` in `crates/claims/tests/chain/optimum.rs`

**How it showed.** Of 39 drawn scenes under flat fees, four keep under the promised 90% of the exact optimum, and the worst 81%. The mean is 96%.

**Cause.** The ledger chooses greedily, and margins and splits take fees that the optimum does not pay. Those four wallets pay for only one to three channels. In the worst, four transactions leave 14,000 sat, which is too little for a claim of 2,145,139 sat on a channel that is closed already.

**Traced,** from the mined transactions:

| seed | keeps | wallet | what happens |
| --- | --- | --- | --- |
| 11 | 81% | 146,537 | It closes the optimum's two channels, and leaves 2,145,139 sat out of the first batch, where it would have cost 12,375. The optimum takes 98.9% of the wallet, so the least margin of 3% rules it out. The 22,054 sat that are left lie in three coins, too little for a claim of its own. |
| 3 | 86% | 104,558 | It closes the second best channel. The best, with two claims, takes 98.8% of the wallet. |
| 14 | 87% | 340,121 | A split takes 13,988 sat, and 15,940 are left in small coins. One more claim, of 2,280,860 sat, would have cost 12,210. |
| 39 | 89% | 152,558 | It closes two channels and claims down to 377,988 sat on the first. A third, with 3,394,068 sat for 41,974, no longer fits, and 21,240 sat then go on two lone claims of under 100,000. |

**Fix.**

- With up to 16 channels, the ledger also makes [the exact choice](../insured-rate.md#a-short-wallet), and takes a margin of 0.5% if that saves a twentieth more.
- A short wallet no longer splits a coin to keep it from a pin that may never come.
- The judge now pays what any node must: 0.5% to win the tie, the longest signatures, and change that relays. Seeds 3 and 11 fitted the old one only by less than that.

Of 297 scenes the mean is now 98%, and all but one keep over 95%. That one wins all that the optimum does, for 12,000 sat more in fees, out of a gain of 20,000.

**Cost.** A pin on a close in a short wallet costs the next claim a replacement, and a margin of 0.5% is lost to the least rise.
