# An LDK backup whose records were newer than its manager resumed with no `Behind`

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `an_old_manager_beside_the_newest_records_is_refused` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** After a restore from a copy of a running node's folder, LDK panicked at the peer's greeting.

**Cause.** The manager was compared with the cluster only by their HTLCs.

**Fix.** The first `process` also looks in the encoded manager for our point after the cluster's commitment. That catches two lost commitments or more, which is any whole payment. One alone shows only by its HTLCs.

**Cost.** One more encoding of the manager, at a start on the node's own store.
