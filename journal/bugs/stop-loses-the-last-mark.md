# A clean stop lost its last mark, and earlier images published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester of 0.7.0
- Test: `the_last_mark_is_tried_until_it_lands` in `crates/consensus/tests/protocol/marks.rs`, and `test_a_stop_waits_for_its_last_mark_or_says_that_it_has_none` in `testing/faults/tests/test_marks_bucket.py`

**How it showed.** Five replicas exited with 0, and images from before their last update served. It took a bucket that answered in 3.7 s, one that closed idle connections, or one that took a write a second.

**Cause.** The last mark got one try, on a connection of any age, and the stop waited 2 s where one call may take 4.

**Fix.** The last mark is owed until it has landed, and is tried every quarter of a second for ten seconds. A stop without it says so and exits with 1. That wait does not count towards the lapse, or a short outage at a shutdown would call for `attest`. No connection is used after three idle seconds. The cost is ten seconds for each stop while the bucket is away.
