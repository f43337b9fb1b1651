# While a check hung, an agent took 20 s to restart a crashed replica

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `a_check_that_hangs_holds_up_no_turn` in `crates/pool/src/agent/tests.rs`

**How it showed.** The bucket accepted connections and did not answer during `pool upgrade`, on hosts with six replicas. `pool status` showed the dead process meanwhile.

**Cause.** The agent awaited each check inside the loop that starts replicas and reports.

**Fix.** A turn only begins a check, and a later one reads its end.
