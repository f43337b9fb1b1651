# A dead disk is reported without its path

- State: fixed
- Harm: minor
- Found by: a review
- Test: `test_a_dead_disk_is_named_by_its_folder` in `testing/faults/tests/test_operator_messages.py`

**How it showed.** A flush that failed with EIO was logged as `cannot flush the log in /proc/self/fd/11/`.

**Cause.** The store writes through a descriptor of its folder, and reads that link to name it. For the folder itself the path ended in a slash, with which a link cannot be read.

**Fix.** The slash is dropped first.
