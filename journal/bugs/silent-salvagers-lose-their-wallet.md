# `recover` emptied the fee wallet while the salvaging replica with the store was paused or down

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `testing/faults/tests/test_recover_disarms_the_salvage.py`

**How it showed.** It took all 130 coins. The replica went on, could not pay for its claim, and the payer timed 1,000,000 sat out.

**Cause.** Only the replicas that answered were asked, and those were empty.

**Fix.** While any replica answers, one that gives no status keeps the wallet.

**Cost.** If a machine is gone for good, the others must be stopped before the wallet is emptied.
