# After `attest`, the old witnesses vouched for backups of that moment

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `test_witnesses_from_before_attest_make_backups_no_more_than_whole_images` in `testing/faults/tests/test_old_disks.py`

**How it showed.** On real processes. Five stores are backed up, start without their witnesses, are attested and save an update. After a blackout the backups and the old witnesses come back, and serve.

**Cause.** A store cannot void a witness that it cannot reach. The two together are an image of the whole machine.

**Fix.** A backup with its old witness is a whole image, and the attested stores' [marks](../marks.md) expose it like any other. We had argued that a third memory would only be one more witness, which the old machines would lack too. That holds only for a memory on the machines.
