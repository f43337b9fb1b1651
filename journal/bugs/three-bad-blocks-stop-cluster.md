# Different bad blocks on three disks after a blackout stop the cluster, though every record is left on four

- State: fixed
- Harm: stops
- Found by: a developer, by reading
- Test: `three_stores_that_each_lost_another_record_to_a_bad_block_rejoin` in `crates/consensus/tests/protocol/bad_blocks.rs`

**How it showed.** All five stop, and three starts each find a bad block in their records that no scrub had found. No replica is trusted again, even after `replace`. A block that only fails to read for over 3 s during the start counts the same.

**Cause.** A damaged store was lost as a whole, and three lost stores may hide a saved update.

**Fix.** A rescued store keeps the ranges that its damage reached, and the comparison of five [counts lost stores for each record](../lost-by-record.md).
