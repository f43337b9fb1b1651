# After a change of bucket, images from before it passed for ever, and published a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a tester of the marks, before any release had them
- Test: `test_a_change_of_bucket_leaves_no_mark_that_vouches_for_an_image` in `testing/faults/tests/test_marked_images.py`

**How it showed.** Five machines were imaged while they were stopped for the edit of `marks`. Restored after later updates, they claimed their marks, served, and closed at a revoked state.

**Cause.** The old bucket kept each slot's last token, and an image brings the old cluster file back.

**Fix.** A replica notes beside its store where it marks. Once it is trusted with another setting, it overwrites the old object, and is not ready until that has worked. The put is conditional and follows a new mark, so one place under two names loses nothing.
