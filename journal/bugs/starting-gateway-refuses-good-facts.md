# A gateway that is starting refuses a good preimage for good, if the call also has a trimmed HTLC's

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the core
- Test: `test_a_starting_gateway_refuses_no_good_preimage_for_a_trimmed_one` in `testing/faults/tests/test_core_facts.py`

**How it showed.** Across 40 plain restarts of the gateway, 200 to 388 of 800 such calls were refused as `UNKNOWN_PAYMENT_HASH`, and their good preimages were not saved. No release has this.

**Cause.** The fix that passes facts on before the takeover sent the call whole, and did not sort out the preimages that unlock nothing.

**Fix.** It takes the same path as a gateway that is the writer.
