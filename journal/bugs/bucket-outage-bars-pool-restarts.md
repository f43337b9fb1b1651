# While the marks were out of reach, a pool restarted nothing

- State: fixed
- Harm: stops
- Found by: two testers
- Test: `a_restart_needs_the_bucket_only_if_that_is_new` in `crates/pool/src/agent/tests.rs`, and `test_an_upgrade_needs_the_marks_only_if_it_moves_them` in `testing/faults/tests/test_pool_upgrades.py`

**How it showed.** A full cell needed a larger budget in an outage of the bucket. `pool upgrade` stalled, and `pool status` said that no replica would start again, though all did by hand.

**Cause.** The check before each restart proved the bucket, which no start needs.

**Fix.** The agent passes `--skip-marks` unless the restart changes where the marks go. A tester found that this let `pool upgrade` restart all five onto a keys file that no host had. A change of `bucket_keys_file` is now proven too. With `--skip-marks` the server still wants keys at hand, and tries a place that its notes show to be new (`test_a_check_without_the_marks_wants_keys_and_tries_a_new_endpoint`).
