# Values cannot be read while three disks are full, if a put was under way as they filled

- State: open
- Harm: stops
- Found by: an independent tester of the values
- Test: `values_are_read_though_three_disks_filled_under_a_put` in `crates/quorum/tests/protocol/disks.rs`

**How it showed.** Each `read_values` took 10 s and ended as `NoMajority`, so a restarted node could not learn what to free. Room on one disk ends it.

**Cause.** A read writes back what fewer than three hold, and a full replica refuses that as it does any put.

**Tried.** Nothing yet. Leaving the put out would let it surface in a later read. The likely fix is a part of the reserve for write-backs, as large as a writer's puts in flight, which must not take the room of freezes.
