# `status --wait` cannot pass while a replica changes its address

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_all_five_move_by_hand_and_their_old_stores_stay_out` in `testing/faults/tests/test_moves.py`

**How it showed.** The runbook says that `status --wait` must succeed before and after each step. After one replica had moved to a new IP address, it failed after each of the next four restarts, and passed only once the gateway had restarted too.

**Cause.** Each member read the addresses once, from its own file, so the operator had to restart replicas while the cluster was not whole.

**Fix.** `quorumwatch move` gives the replica a new generation, and every member learns its address from the replicas. Nothing restarts. See [moves](../moves.md).
