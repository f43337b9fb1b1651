# A pool left out the bundles of added operators

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `testing/faults/tests/test_pool_commands.py`

**How it showed.** `pool adopt` did not copy them, and `pool renew` did not tell them of new standbys.

**Cause.** Both made their own list of members, from before operators could be added.

**Fix.** Both use the one list that certificates are issued from.
