# An open LDK channel's monitor grows with every payment, until a crowded store closes the channel

- State: limit
- Harm: minor
- Found by: the documents' own limits
- Test: `a_monitor_grows_by_at_most_169_bytes_for_a_lone_payment` in `crates/ldk/tests/node/store.rs`

**How it showed.** It grows by about 245 bytes with each payment.

**Cause.** LDK keeps the HTLCs of every revoked commitment for its own penalties, which on a guarded channel are the cluster's work.

**Tried.** Dropping those entries from the stored monitor was considered. LDK 0.2.9 panics on an HTLC transaction of a revoked commitment that it has no entry for, so a cheater could then stop the node at every start.

**The bound.** It grows by 40 bytes for each of the peer's commitments, 51 for each HTLC in it and 38 for each new hash, as in any LDK node. Only LDK can mend that.
