# `pool upgrade` reported success for new folders that were not in use

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the operator's tools
- Test: `folders_that_are_not_yet_in_use_are_a_fault_until_the_agent_restarts` in `crates/pool/src/agent/tests.rs`

**How it showed.** A new `host.durable_witness` first applied after a blackout, when all five stores counted as lost.

**Cause.** A running agent keeps its folders, and did not say so.

**Fix.** A bundle that the agent cannot read or apply is a fault of each of its replicas. `pool upgrade` does not succeed beside a fault.
