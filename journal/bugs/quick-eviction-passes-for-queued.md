# For a while before any release, a claim that was evicted just after its broadcast stayed out

- State: fixed
- Harm: late penalty
- Found by: an independent tester of the fixes to fees
- Test: `test_a_claim_that_is_evicted_before_its_broadcast_is_answered_comes_back` in `testing/faults/tests/test_chain_nodes.py`

**How it showed.** The node took 0.3 s to answer, and a cheater cycled a penalty out within that time. After five evictions it was not sent again before the next block.

**Cause.** The first fix for [private broadcasts](private-broadcast-resends.md) let a claim rest if the mempool lacked it just after the broadcast.

**Fix.** Such a claim goes again as it is, after pauses that double up to 3 s. If it then gets straight in, it is announced by a replacement.
