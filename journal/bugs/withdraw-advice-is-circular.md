# After a total loss, `fee-wallet withdraw` gives advice that changes nothing

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_the_advice_of_a_withdrawal_after_a_total_loss_works_however_the_file_is_saved` in `testing/faults/tests/test_operator_messages.py`

**How it showed.** It said to write the backup's birth into a file that held it already.

**Cause.** The advice was written for a bundle that names no birth.

**Fix.** It points to `recover`, and names the birth to write once no channel of the lost cluster is left.
