# A host that had missed a pool's upgrade kept its replaced replica for good

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `after_the_decision_a_process_on_the_old_wire_stops_whatever_its_check_says` in `crates/pool/src/agent/tests.rs`, and `a_pool_has_not_settled_while_a_replaced_replica_runs` in `crates/pool/tests/pool/wire_versions.rs`

**How it showed.** The host returned with 0.6.0 and was upgraded. `pool upgrade` and `pool status --wait` succeeded while its old replica ran, and the next repair in that zone never began.

**Cause.** That process could not hear of its successor across wire versions, and agents and commands looked only at the slots' holders.

**Fix.** [The decision](../pool-wire-change.md) lasts, and covers every process of the cell. Both commands wait for a replaced replica to end, unless its host is drained.
