# A preimage from an unguarded channel's close never reached the cluster

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_a_preimage_from_an_unguarded_close_is_collected_after_the_node_has_died` in `testing/faults/tests/test_cln_unguarded.py`

**How it showed.** The payee claimed a forward on chain while the payer was away. The node saw that, and died two blocks later. The guarded incoming HTLC of 500,000 sat was not claimed.

**Cause.** The connector saved what `onchaind` was told, but not what it found.

**Fix.** It saves both.
