# A freeze went round for ever when only one replica had the channel's tombstone

- State: fixed
- Harm: stops
- Found by: the simulator
- Test: `a_tombstone_that_only_the_last_replica_holds_ends_the_others_freeze` in `crates/consensus/tests/protocol/freezing.rs`

**How it showed.** No replica was catching up from the one with the tombstone. Its copy came fourth in every look, and its refusal ended every seal.

**Cause.** A refused seal brought no record.

**Fix.** A seal that a tombstone refuses fetches the tombstone.
