# Another host's bundle, copied by a slip, retired a host's sound replicas for good

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `a_running_agent_keeps_its_replica_under_another_hosts_bundle` in `crates/pool/src/agent/tests.rs`

**How it showed.** Three hosts had the wrong bundle for 2 s. After one crash each their replicas were never started again, and a cheat went unpunished.

**Cause.** The fix for [original-disks-on-another-host](original-disks-on-another-host.md) marked generation 0 as retired on the word of the bundle's name alone.

**Fix.** Such a replica counts as retired only while the name differs, and nothing is written. A running agent also refuses another host's bundle and reports that as a fault, unless its disks hold that host's first replicas.

**Cost.** The store of a generation 0 on another host is never deleted for the operator. [A start with the wrong bundle](agent-starts-as-another-host.md) is checked too.
