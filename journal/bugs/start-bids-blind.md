# For a while before any release, replicas that started with no estimate bid 500 sat/vB before they had read the blocks

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes to fees
- Test: `test_replicas_that_start_do_not_bid_blind_while_they_read_the_last_blocks` in `testing/faults/tests/test_chain_fees.py`

**How it showed.** Blocks asked 5 sat/vB, and the nodes took 0.5 s to say so. A claim on an HTLC paid 74,000 sat, where 982 would do.

**Cause.** With neither an estimate nor a block's rate, money at risk is bid at once. That also held while a start was still reading the blocks (`claims/src/plan/bidding.rs`).

**Fix.** That bid waits until the reading has ended. The claim goes out at the floor meanwhile. One or two blocks whose rates a node fails to tell did the same, and now leave the earlier ones as a guide.
