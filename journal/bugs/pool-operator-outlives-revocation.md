# A pool's revoked operator could still drain hosts and pause repairs

- State: fixed
- Harm: security
- Found by: a review that worked from the manual
- Test: `testing/faults/tests/test_pool_commands.py`

**How it showed.** After `certificates revoke operator` in every cell, a copy of the old bundle paused the pool and drained a host. No command could stop that.

**Cause.** The bundle has a separate certificate for etcd, which knows nothing of a cell's revocations.

**Fix.** `pool renew --new-etcd-authority` replaces etcd's authority and every certificate from it.
