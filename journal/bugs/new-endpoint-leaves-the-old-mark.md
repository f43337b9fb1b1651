# A change of `AWS_ENDPOINT_URL` voided no mark, and earlier images passed for ever

- State: fixed
- Harm: revoked state
- Found by: a tester of 0.7.0
- Test: `test_a_change_of_the_endpoints_variable_voids_the_old_marks` in `testing/faults/tests/test_marks_bucket.py`

**How it showed.** Five images from before the change claimed their marks on the old server, and closed at a revoked state.

**Cause.** The note beside the store had the setting's text, and only the client read the environment.

**Fix.** One loader spells out the server and the region, and the client, the note and the checks use its result. A note of 0.7.0 is read under the present environment and then replaced, since taking it for AWS would send the keys there. So the variable must not change in the very restart that upgrades. A tester found that this fix at first kept the variable's own spelling, so that with `:443`, a capital or a path a restart took the place in use for another and deleted its note, and a later change of bucket voided nothing. A spelled-out place is now whatever its own text parses to, with an endpoint's path in `&under=`, and the note in use is never among those left behind (`a_place_that_is_spelled_out_reads_back_as_itself`).
