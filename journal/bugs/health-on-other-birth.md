# The gateway's health said SERVING beside replicas of another birth

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients and gateway
- Test: `a_node_does_not_take_another_births_replicas_for_trusted_ones` in `crates/consensus/tests/protocol/births.rs`

**How it showed.** After a mistaken bootstrap every update was refused as `OtherBirth`, while health and `GetStatus` said that all five took updates.

**Cause.** The writer passed on a stranger's status as it came.

**Fix.** A node's writer shows such a replica as doubted. An operator still gets its own account.
