# Values cannot be read while three disks are full, if a put was under way as they filled

- State: fixed
- Harm: stops
- Found by: an independent tester of the values
- Test: `values_are_read_though_three_disks_filled_under_a_put` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** Each `read_values` took 10 s and ended as `NoMajority`, so a restarted node could not learn what to free. Room on one disk ends it.

**Cause.** A read writes back what fewer than three hold, and a full replica refuses that as it does any put.

**Fix.** A full replica that is needed for a majority takes an earlier writer's value that is written back, for as long as its log has a spare segment. The reserve for freezes stays whole.
Leaving the put out was weighed, but it could then surface in a later read.

**Cost.** Once the spare segments are used, or for a put of the reading writer's own, the read still waits for room on one disk.
