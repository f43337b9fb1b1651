# `chain` under a pool's `settings` was ignored, and its password went into every bundle

- State: fixed
- Harm: minor
- Found by: a tester who followed the operator's manual
- Test: `test_a_chain_that_no_replica_could_use_is_refused` in `testing/faults/tests/test_pool_folder.py`

**How it showed.** `pool init` succeeded, and 13 files held the password.

**Cause.** The pool overwrote that key before anything checked it.

**Fix.** The offline commands refuse each key that the pool sets itself. Agents do not, so that an old pool file stops no replica.
