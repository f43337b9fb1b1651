# After every third reboot of a replica, an LDK node's payments waited while it read its whole store

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `rolling_reboots_have_the_node_fetch_no_large_value` in `crates/ldk/tests/node/restores.rs`

**How it showed.** With a store of 400 MiB and links of 100 Mbit/s, the third of five rolling reboots held payments for 15.6 s, and the node's memory doubled. 0.5.0 did not have this.

**Cause.** Three new lives may be a rollback, so the node read every value before its next put. Without that, [a rollback breaks the store](ldk-store-broken-by-restore.md), which is worse.

**Fix.** The writer keeps the stamp of each value that it has read or put. It lists the stamps, and fetches only values that differ or that a majority may lack. The node reads everything only if one is lost or is another writer's.

**Cost.** Writes still pause for the listing, which is a round trip for each 8 MiB. The writer keeps about 100 bytes more for each id.
