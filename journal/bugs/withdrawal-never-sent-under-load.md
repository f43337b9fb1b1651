# On a node that was routing, `fee-wallet withdraw` seldom sent what was confirmed

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `test_a_withdrawal_is_sent_while_payments_come_and_go` in `testing/faults/tests/test_operator_wallet.py`

**How it showed.** 12 of 13 tries ended with "the wallet or its reserve has changed".

**Cause.** The plan after the answer had to equal the one shown, and the reserve moves with every 12 HTLCs.

**Fix.** A reserve that has fallen changes nothing. One that has grown by up to a tenth keeps more back. No coin is taken, and no fee paid, that was not shown.
