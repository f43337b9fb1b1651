# Under its unit an agent could not see its replicas, so `pool upgrade` could report a false success

- State: fixed
- Harm: wrong answer
- Found by: an independent tester
- Test: `a_process_whose_folder_in_memory_is_gone_gets_no_twin_and_does_not_pass_for_current` in `crates/pool/src/agent/tests.rs`

**How it showed.** After an agent's restart and an emptied `host.witness`, the upgrade exited with 0 while the old program served, and the agent started some 50 twins.

**Cause.** [The earlier fix](upgrade-misses-orphan.md) looked for the process in `/proc`. The unit's `ProtectProc=invisible` hides a process that is not dumpable, as a replica is.

**Fix.** The agent tests the lock on the store, and the replica tells its process id at `/slot`. Nothing reads `/proc`.
