# `recover --dry-run` moved the history of a store of 0.1.0 or 0.2.0

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `test_a_dry_run_moves_no_file_of_the_first_releases_history` in `testing/faults/tests/test_releases.py`

**How it showed.** The history's folder was rearranged, as by an upgrade.

**Cause.** It opened the history, which the list does not need.

**Fix.** A dry run reads only the checkpoint and the log.
