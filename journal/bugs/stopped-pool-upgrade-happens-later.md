# An upgrade that said it had stopped changed a paused cell's wire version later

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `a_check_from_before_the_order_decides_nothing_and_a_stopped_upgrade_never_happens` in `crates/pool/tests/pool/wire_versions.rs`, and `testing/faults/tests/test_pool_wire.py`

**How it showed.** The bucket failed just before `pool upgrade`, which gave up with all five on 0.6.0. The operator paused the pool and went on. When the bucket returned, all five restarted and locked their node out.

**Cause.** The placer called the change begun on old checks, and the agents retried their own for ever.

**Fix.** Nothing is [decided](../pool-wire-change.md) without a live order and its own checks. A command that fails withdraws the order, and then says which cells have changed.
