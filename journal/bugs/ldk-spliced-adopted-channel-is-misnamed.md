# An adopted channel that had been spliced could not close cooperatively, and a standby left its forced close unfinished

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_channel_that_was_spliced_before_its_move_closes_cooperatively` and `a_standby_finishes_its_forced_close` in `crates/ldk/tests/node/splices.rs`

**How it showed.** The node never sent `closing_signed`. After a failover in a forced close, the channel showed as usable and its payments hung.

**Cause.** The guard derived the channel's id from its present funding output, which a splice changes.

**Fix.** The id comes from the channel's monitor. A start reads closing notes by their keys, since the names in older ones may be wrong.
