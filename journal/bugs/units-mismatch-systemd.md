# The units dropped log lines, forbade a linked backup, and kept an agent from restarting on systemd 258

- State: fixed
- Harm: minor
- Found by: a tester of the fit with outside software
- Test: `each_bundle_holds_only_what_its_host_needs` in `crates/quorumwatch/tests/operator/init.rs`, and `a_stopped_agent_leaves_its_group_able_to_take_a_process` in `crates/quorumwatch/src/commands/init/systemd.rs`

**How it showed.** Only by reading. Neither the faults nor the fixes have been run under systemd, and the tests read the units' text.

**Cause.** journald limits each unit's rate. `ProtectSystem=strict` left only the node's bundle writable. systemd 258 starts a process in the unit's own control group, which [takes none](https://github.com/systemd/systemd/issues/41278) while it shares out controllers.

**Fix.** The units lift the rate limit, and make the target of `backup` writable. The agent's takes the controllers back after each stop, and shares them out after each start. The replicas have no equal shares in between.
