# The 10 s of grace before a close can run past an HTLC's expiry

- State: fixed
- Harm: money
- Found by: an independent tester of suspected losses
- Test: `test_no_grace_runs_into_the_blocks_that_a_claim_needs` in `testing/faults/tests/test_admission_deadlines.py`

**How it showed.** A preimage was saved 2 blocks before the expiry, and a block came 5 s later. The peer timed out 3,000,000 sat.

**Cause.** The grace was applied before it was asked whether the HTLC is about to be lost.

**Fix.** A received HTLC that has been pending for 10 s or 2 blocks, with or without its preimage, has no more grace 2 blocks before its expiry, and in the 3 blocks before that, any block ends it. An offered one has none 12 blocks after its expiry (`claims/src/tracker/deadlines.rs`).
One that is first seen with under 2 blocks to live keeps its grace, since the claim races the timeout for the same block whenever the channel closes.

**Cost.** A preimage that is saved exactly 2 blocks before the expiry of an HTLC that was long pending closes the channel, even if the node is about to settle.
An HTLC that has just arrived keeps its grace, so a node that pays for one with only 2 or 3 blocks to live can still lose it.
