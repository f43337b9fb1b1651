# For a while before any release, a peer's pin passed for a rise in fees

- State: fixed
- Harm: late penalty
- Found by: an independent tester of the fixes to fees
- Test: `test_a_pin_at_the_miners_does_not_pass_for_a_rise_in_fees` in `testing/faults/tests/test_chain_penalties.py`

**How it showed.** In blocks where some people paid 60 sat/vB and 10 got in, one pin at the miner held the cluster's rate at 61. Seven other revoked HTLCs were still unclaimed after 10 blocks.

**Cause.** The first fix for [cheap parents](cheap-parents-cap-bids.md) took any bid that was passed over as proof of a higher rate. A pinned claim then no longer looked skipped, and was never divided.

**Fix.** That fix is undone.
