# Different bad blocks on three disks after a blackout stop the cluster, though every record is left on four

- State: open
- Harm: stops
- Found by: a developer, by reading
- Test: `three_stores_that_each_lost_another_record_to_a_bad_block_rejoin` in `crates/quorum/tests/protocol/disks.rs`

**How it showed.** All five stop, and three starts each find a bad block in their records that no scrub had found. No replica is trusted again, even after `replace`. A block that only fails to read for over 3 s during the start counts the same.

**Cause.** A damaged store is lost as a whole, and three lost stores may hide a saved update.

**Tried.** Nothing yet. A rescued store would have to keep which channels its damage reached, and a rejoin count lost stores for each channel. That changes a safety rule and two formats, and needs the model check. Damage to the log reaches every channel, and would stay as it is.
