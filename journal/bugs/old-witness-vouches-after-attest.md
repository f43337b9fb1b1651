# After `attest`, the old witnesses vouch for backups of that moment

- State: limit
- Harm: revoked state
- Found by: a review
- Test: `test_witnesses_from_before_attest_make_backups_no_more_than_whole_images` in `faults/tests/test_old_disks.py`

**How it showed.** On real processes. Five stores are backed up, start without their witnesses, are attested and save an update. After a blackout the backups and the old witnesses come back, and serve.

**Cause.** A store cannot void a witness that it cannot reach. The two together are an image of the whole machine.

**Why no replica can do better.** In a second run nobody attests, and the witnesses' disks are mounted again, or the old machines are switched on. Both devices of every machine hold the same bytes in both runs, and the second must serve.
A third memory, such as a note in the bundle, would only be one more witness, and the old machines would lack it too.

**The limit.** It is that of whole images. The attested stores have rejoined, so any one of them exposes all the backups, and a machine that has not rebooted exposes its own. We first thought that one such machine was enough, but with fewer than three the cluster only waits for `replace`. Backups that serve are tripped by a proof.
