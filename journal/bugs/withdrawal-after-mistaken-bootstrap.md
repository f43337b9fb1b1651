# After a mistaken bootstrap, `fee-wallet withdraw` empties the real cluster's wallet

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `test_a_mistaken_bootstrap_does_not_free_the_real_clusters_reserve` in `testing/faults/tests/test_operator_wallet.py`

**How it showed.** The five disks were not mounted, and the empty stores were bootstrapped. With no channel in sight, the whole reserve was withdrawn.

**Cause.** The fee wallet's key derives from the seed alone, and the command believes whichever birth answers.

**Fix.** The first `bootstrap` of a new operator's bundle writes the birth there, and no later one replaces it. `withdraw` refuses replicas of another birth, or of two.
A bundle of an earlier release has no birth, and `bootstrap` gives it none, since that one may be the mistake. With such a bundle, a cluster that never had a channel is refused.

Refusing the second `bootstrap` itself was weighed. A cluster whose stores are gone for good needs one, so it only says what it has found.

**Cost.** To empty the wallet of an unused cluster with an earlier release's bundle, write its birth into that bundle. A copy of the bundle that was made before the first `bootstrap`, and makes the mistaken one, still takes that for the first.
