# On a short wallet, a claim can stay just under the going rate although it may pay more

- State: fixed
- Harm: money
- Found by: continuous integration
- Test: `test_a_wallet_that_fees_have_outgrown_loses_only_what_it_cannot_pay_for` in `testing/faults/tests/test_admission_forwards.py`

**How it showed.** In 4 of 31 runs, 240 HTLCs were claimed where the wallet paid for 334. None of 25 runs failed before [held change](../held-change.md) altered which coins a claim gets.

**Cause.** A claim keeps 2% of what it may pay for replacements. One part of a divided batch could pay 826,703 sat and needed about 821,000, so it paid 810,169 and never rose. Another part waited for its change.

**Fix.** Nothing is kept back that would take the fee under the going rate. None of 60 runs fails.

**A wrong guess** was that the replicas' shares of the coins did not add up to a claim's holding. Over 600 wallets in simulated time did not show the fault, so only that test on real processes guards it.
