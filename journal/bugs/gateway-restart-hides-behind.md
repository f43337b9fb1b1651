# A gateway that restarted beside a cluster that is behind said only `NO_MAJORITY`

- State: fixed
- Harm: minor
- Found by: a tester of the clients
- Test: `test_a_gateway_that_restarts_is_told_that_the_cluster_is_behind` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** Its node was told to wait for a cluster that never serves again, and so asked no peer to close.

**Cause.** Until its takeover the gateway made that refusal up.

**Fix.** It refuses with the cause of its last try, which takes up to 10 s. That also shows another birth.
