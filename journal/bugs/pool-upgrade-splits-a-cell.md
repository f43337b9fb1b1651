# `pool upgrade` split a cell between wire versions, and a cheat went unpunished

- State: fixed
- Harm: late penalty
- Found by: a tester
- Test: `after_the_decision_a_process_on_the_old_wire_stops_whatever_its_check_says` in `crates/pool/src/agent/tests.rs`

**How it showed.** One host was dead, and one zone lost its way to the marks just before the upgrade from 0.6.0. Two replicas restarted and two did not, so four ran with no majority, and a revoked commitment got no penalty in five blocks.

**Cause.** The placer began on checks that were kept for ever. Each agent then checked again alone, and kept its old process if that failed.

**Fix.** [The placer decides once](../pool-wire-change.md), on checks made for that order. No check counts afterwards.
