# A cell was never repaired again if one replica did not return from a change of wire version

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_failed_replica_bars_neither_the_change_nor_its_drain_nor_a_later_repair` in `crates/pool/tests/pool/wire_versions.rs`

**How it showed.** One disk failed during the upgrade. Its host's drain never began, nor did the repair of a second host, and `pool status` showed no wait.

**Cause.** The change was the cell's one piece of work until every replica had been heard.

**Fix.** It is [a fact beside the work](../pool-wire-change.md), and bars no move.
