# In a crowded store, an LDK channel was closed for a monitor of half the documented size

- State: fixed
- Harm: minor
- Found by: an independent tester of the LDK connector
- Test: `a_monitor_is_heavy_only_by_its_own_size` in `crates/ldk/src/persister.rs`

**How it showed.** Channels with monitors of 0.7 to 1.0 MB were refused as over 1 MiB.

**Cause.** The updates since the last whole monitor were counted too, and they grow to its size.

**Fix.** Only the whole monitor counts.
