# An LDK node started from a backup that lacked a funded channel, and had its peer close it

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_backup_that_lacks_an_unused_channel_is_refused` in `crates/ldk/tests/node/openings.rs`

**How it showed.** The channel had confirmed and had had no payment. `Guard::connect` gave no error.

**Cause.** A start skipped every channel at commitment 0 that the store lacked, as an opening lost in a crash.

**Fix.** If the cluster has both first commitments and the channel is not closing, the store is behind.

**Cost.** A store that defers its flush, and loses an opening in a crash, now needs `recover`, which closes only that channel.
