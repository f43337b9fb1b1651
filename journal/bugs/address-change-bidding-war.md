# Replicas that differ on the sweep address outbid each other

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `replicas_that_differ_on_the_sweep_address_do_not_outbid_each_other` in `crates/claims/tests/chain/resending.rs`

**How it showed.** One link failed during a change of `sweep_address`, so both addresses seemed to have a majority. Twenty claims then paid 2,149,855 sat where 6,140 would do.

**Cause.** A transaction counted as ours only if it paid the address in force, so each side took the other's for the peer's (`claims/src/broadcaster/survey.rs`).

**Fix.** A transaction is also ours if its witness takes a path that only we can sign for.

**Cost.** A claim that already waits in the mempool keeps the old address until its fee is raised.
