# A proxy's 404 passed for an absent object

- State: fixed
- Harm: revoked state
- Found by: a tester of 0.7.0
- Test: `a_proxys_404_is_neither_an_absent_object_nor_a_refused_put` and `a_proxys_404_does_not_say_that_the_backup_has_no_copy` in `crates/marks/tests/marks.rs`, and `an_absent_mark_checks_no_attest` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** After 2.5 s of such answers a plain blackout waited for `attest`. Images that were attested meanwhile served on when the bucket returned. By reading, a mark that was left behind stayed valid, and a backup was overwritten unmerged.

**Cause.** Any 404 but a missing bucket's counted as absent, and any answer spent the check of `attest`.

**Fix.** Only `NoSuchKey` counts, for reads and puts alike. A HEAD has no code, so its 404 is confirmed by a GET. The check of `attest` waits for a mark, and the run's own mark ends it.
