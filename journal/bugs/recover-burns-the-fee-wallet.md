# `recover --yes` paid over half of the fee wallet to miners on one wild estimate

- State: fixed
- Harm: money
- Found by: a review, on real processes, before any release
- Test: `test_a_wild_estimate_does_not_burn_the_fee_wallet` in `testing/faults/tests/test_recover.py`

**How it showed.** With blocks at 2 sat/vB and an estimate a thousand times too high, emptying the wallet cost 18,656,400 of its 32,500,000 sat.

**Cause.** A withdrawal is capped by the rate that the replicas agree on, and `recover` has no replicas. With `--yes`, nobody saw the fee.

**Fix.** A fee of over 1% needs `--feerate`.
