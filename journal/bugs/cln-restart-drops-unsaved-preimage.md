# A restart of Core Lightning drops a preimage that is still on its way to the cluster

- State: fixed
- Harm: money
- Found by: a tester of Core Lightning
- Test: `a_preimage_outlives_a_restart_in_an_outage` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** An unguarded payee settled 500,000 sat in an outage. The node restarted, ran beside a healthy cluster, and died. The incoming HTLC was never claimed.

**Cause.** An unguarded channel does not wait for the save, which only a task in memory held.

**Fix.** Such a preimage is in the journal before its message goes on, and until the cluster has it. Each start saves what the journal holds.

**Cost.** Two more flushes for a forward from a guarded channel to an unguarded one. A [disk that is lost](cln-lost-disk-in-an-outage-takes-preimage.md) in that same outage is another bug.
