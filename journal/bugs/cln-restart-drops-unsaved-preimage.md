# A restart of Core Lightning drops a preimage that is still on its way to the cluster

- State: open
- Harm: money
- Found by: a tester of Core Lightning
- Test: `a_preimage_outlives_a_restart_in_an_outage` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** An unguarded payee settled 500,000 sat in an outage. The node restarted, ran beside a healthy cluster, and died. The incoming HTLC was never claimed.

**Cause.** An unguarded channel does not wait for the save, which only a task in memory held.
