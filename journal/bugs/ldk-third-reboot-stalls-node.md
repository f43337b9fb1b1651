# After every third reboot of a replica, an LDK node's payments wait while it reads its whole store

- State: open
- Harm: stops
- Found by: a tester of the fixes
- Test: `rolling_reboots_have_the_node_fetch_no_large_value` in `crates/ldk/tests/node/restores.rs`

**How it showed.** With a store of 400 MiB and links of 100 Mbit/s, the third of five rolling reboots held payments for 15.6 s, and the node's memory doubled. 0.5.0 did not have this.

**Cause.** Three new lives may be a rollback, so `check_values` reads every value before the next put. Without that, [a rollback breaks the store](ldk-store-broken-by-restore.md), which is worse.

**Tried.** Nothing was built. To skip the read after reboots one at a time changes a safety rule, and a replica is trusted before it has the values.
Left to try: the writer keeps the stamps of what it has read or put, and fetches only values whose stamps differ.
