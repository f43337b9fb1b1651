# Stores that are restored while our commitment is in the mempool release its secret

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `test_stores_from_before_a_close_do_not_release_the_secret_of_its_commitment` in `testing/faults/tests/test_old_disks.py`

**How it showed.** The cluster broadcast a commitment. After a blackout all five stores were put back to copies from before the close. The peer signed the next commitment, and was given the secret of the one in the mempool.

**Cause.** The backups had lost no update, only the freeze, so no secret or receipt could prove them old.

**Fix.** A [durable witness](../durable-witness.md) exposes them. A vote to freeze waits for that witness's flush, so no power cut loses it.
