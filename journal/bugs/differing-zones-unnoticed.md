# `status` goes by an old zone, with no warning

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_status_warns_of_a_zone_that_the_replicas_name_otherwise` in `testing/faults/tests/test_operator_messages.py`

**How it showed.** A zone was changed in the replicas' files and not in the operator's. `status` kept judging the loss of a zone by the old one.

**Cause.** Nothing compared zones.

**Fix.** Each replica reports the zones in its file, and `status` warns of any that differs from its own. It is no alarm, so a planned move pages nobody.
