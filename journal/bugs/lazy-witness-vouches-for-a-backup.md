# Restored stores published a revoked commitment if their witnesses had not been flushed

- State: fixed
- Harm: revoked state
- Found by: a tester who followed up earlier leads
- Test: `an_update_is_witnessed_before_it_is_answered_whatever_becomes_of_the_witnesss_flush` in `crates/store/tests/store/durable_witness.rs`

**How it showed.** Five stores were backed up, one update released a secret, and the machines later came back on the backups. `status` said `SERVING`, and a close published the revoked commitment. It took witnesses' disks that were slow, hung or failing, or only a kill and a power cut 10 s later.

**Cause.** An update was answered once its witness was written. The flush followed in the background, and the 50 ms that the manual allowed it had no bound.

**Fix.** The witness is flushed with every flush of the log, before any answer. The background flush, its brake and the list of answers that had to wait are gone.

**Cost.** Each update waits for the witness too, which is [flushed beside the log](../side-by-side.md).
