# `recover` reports nothing left while an HTLC of ours lies unclaimed, if the close has only one balance

- State: fixed
- Harm: wrong answer
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_hides_an_unclaimed_htlc.py`

**How it showed.** It printed "Every close so far is swept" with no "Left:" line, and exited with 0. 3,000,000 sat were unclaimed, for which a run with a store then sent a claim. It takes a lost cluster, and a peer's close with one balance and one HTLC, as at a channel's first payment.

**Cause.** The code in crates/claims/src/rescue.rs takes any two outputs for the two balances.

**Fix.** Every unspent output of a commitment that no record explains is listed, with their sum. So are the closes of channels that no record has.

**Cost.** A peer's balance cannot be told from an HTLC, so it is listed until the peer sweeps it.
