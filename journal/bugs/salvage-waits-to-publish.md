# Salvaging replicas gave no child to the stuck close of a frozen channel, and its HTLC was lost

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `testing/faults/tests/test_recover_leaves_a_close_stuck.py`

**How it showed.** Our own commitment, or a peer's that was heavier than ours, waited until the expiry at 20 sat/vB. The peer took 1,000,000 sat back.

**Cause.** The claim had its certificate, so it chose to send our commitment with the child. That waits for a trusted look, which never came.

**Fix.** While nothing can be saved, whichever commitment is in the mempool gets only a child, if that is within the budget.

**Cost.** On full disks a child on the peer's commitment may cost more than replacing it would.
