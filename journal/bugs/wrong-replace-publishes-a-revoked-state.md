# A `replace` for disks that are only unmounted, beside one that is silently old, can publish a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: the developers
- Test: `test_a_wrong_replace_beside_a_restored_store_refuses` in `faults/tests/test_old_disks.py`

**How it showed.** Three replicas save an update. After a blackout two of them start on empty disks and the third on a backup. The operator gives `replace` for the two, and a close freezes the revoked state.

**Cause.** That looks exactly like two dead disks beside three sound ones, which the cluster has to survive.

**Fix.** A [durable witness](../durable-witness.md) exposes the backup. That makes three lost stores, beside which `replace` changes nothing. A wrong `replace` beside a machine that was rolled back with both of its devices [still passes](../../docs/promises.md#what-no-design-can-fix).
