# An open LDK channel's monitor grows with every payment, until a crowded store closes the channel

- State: open
- Harm: minor
- Found by: the documents' own limits
- Test: `a_monitor_does_not_grow_with_settled_payments` in `crates/ldk/tests/node/store.rs`

**How it showed.** It grows by about 245 bytes with each payment.

**Cause.** LDK keeps the HTLCs of every revoked commitment for its own penalties, which on a guarded channel are the cluster's work.

**Tried.** Dropping those entries from the stored monitor was considered. LDK 0.2.9 panics on an HTLC transaction of a revoked commitment that it has no entry for, so a cheater could then stop the node at every start.
