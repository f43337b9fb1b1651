# An old process passed for upgraded once its folder in memory was deleted

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a_process_whose_folder_in_memory_is_gone_gets_no_twin_and_does_not_pass_for_current` in `crates/pool/src/agent/tests.rs`

**How it showed.** After an agent's restart and an emptied `host.witness`, `pool upgrade` succeeded while the old process served.

**Cause.** With the lock gone, the agent kept starting a second process, and credited its inputs to the first.

**Fix.** Where there is no lock, the agent [tests the lock on the store](agent-cannot-see-its-replica.md).
