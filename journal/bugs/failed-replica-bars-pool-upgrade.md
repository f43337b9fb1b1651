# One failed replica on a live host kept its cell from both the upgrade and the drain

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_failed_replica_bars_neither_the_change_nor_its_drain_nor_a_later_repair` in `crates/pool/tests/pool/wire_versions.rs`

**How it showed.** A replica crashed between the agents' restart and `pool upgrade`, and could not start. The upgrade and the drain both stalled, and no cause was shown.

**Cause.** The upgrade awaited each replica whose host was alive, and the old peers could accept no successor of the new release.

**Fix.** Only replicas that run [need a check](../pool-wire-change.md). `pool status` names the hosts that bar the change, and says that moves wait for it.
