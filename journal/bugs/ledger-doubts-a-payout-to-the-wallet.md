# The ledger showed an unknown sum for a claim that paid the fee wallet

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_claim_that_pays_the_fee_wallet_for_want_of_an_agreed_address_adds_up` in `testing/faults/tests/test_operator_books.py`

**How it showed.** No three replicas named one sweep address, so a penalty paid the fee wallet. Its row had the sum in `wallet_sat`, and `unknown` in `swept_sat`.

**Cause.** The ledger looked for the story's payout only among the outputs that do not pay the wallet.

**Fix.** A transaction that pays only the wallet has swept nothing.
