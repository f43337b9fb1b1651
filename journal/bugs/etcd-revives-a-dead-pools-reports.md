# After a blackout `pool status --wait` and `pool upgrade` succeeded while nothing ran

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `test_reports_whose_leases_etcd_has_renewed_pass_for_no_life` in `testing/faults/tests/test_pool_map.py`, and those in `crates/pool/src/beats.rs`

**How it showed.** Every host had been off for 25 s when etcd returned, and the command printed that all five were ready.

**Cause.** A key with a lease passed for a live writer, but etcd renews every lease when it elects a leader. By reading, the order of a `pool upgrade` that had ended came back likewise.

**Fix.** A report, the placer and that order count only while they are seen to change. A command that reads the pool takes about a second longer, and up to 4 s just after a death. The placer writes its key in every turn.
