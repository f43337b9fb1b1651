# After a mistaken bootstrap, `fee-wallet withdraw` empties the real cluster's wallet

- State: open
- Harm: money
- Found by: the operator's tools
- Test: `test_a_mistaken_bootstrap_does_not_free_the_real_clusters_reserve` in `faults/tests/test_operator_wallet.py`

**How it showed.** The five disks were not mounted, and the empty stores were bootstrapped. With no channel in sight, the whole reserve was withdrawn.

**Cause.** The fee wallet's key derives from the seed alone, and the command believes whichever birth answers.

**Tried.** Nothing yet. The command needs to know the birth from somewhere other than the stores.
