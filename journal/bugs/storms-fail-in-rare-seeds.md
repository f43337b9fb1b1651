# A rare siege breaks a rule of the simulator, and is not explained yet

- State: seen
- Harm: wrong answer
- Found by: the simulator, in 1 of 4,000 sieges
- Test: none yet. Run `quorumwatch-sim --sieges --replay 103309` at commit 5ea9c13f

It breaks the rule that waiting would have kept no more. A cheat's penalties paid 1,187,986 sat where the judge allows 1,125,425, and 803,284 of that for one HTLC of 5,000,000 sat. A batch paid the whole budget against a bluff, and two other penalties were insured in the instant that it was divided. A guess, untested: regrouped claims forget what was paid, so the budget looks unspent.

The storms that this file listed before are traced. Five were [the judge's fault](judge-miscounts-bad-disks.md), one gave [a false refusal](removed-nodes-step-is-called-refused.md), and three were faults of the claims: [a climb](top-of-a-blind-climb-spends-the-budget-for-pins.md), [a split](undone-children-block-a-split.md) and [an alarm](close-that-is-out-raises-the-coin-alarm.md).
