# HTLCs that are pending when fees outgrow the fee wallet are lost

- State: open
- Harm: money
- Found by: the developers
- Test: `test_forwards_are_claimed_when_fees_outgrow_the_wallet` in `faults/tests/test_admission_forwards.py`

**How it showed.** With 2,000,000 sat in the wallet and a rise from 2 to 50 sat/vB, 425 of 483 HTLCs of 100,000 sat were unclaimed at their expiry.

**Cause.** On our commitment an HTLC's claim is signed with no fee, and its output is locked for our delay, so only the wallet can pay. Admission goes by the rate of its own time.

**Tried.** Nothing yet.
