# With three full disks, a put that shrank a value was refused

- State: fixed
- Harm: minor
- Found by: an independent tester of the core and the store
- Test: `full_disks_take_a_put_that_shrinks_a_value` in `crates/consensus/tests/protocol/way_out.rs`

**Cause.** [The replicas take such a put](full-replica-keeps-replaced-values.md), but the writer still refused every one that was not empty.

**Fix.** It sends one of at most half the length that it knows. An older test had required the refusal of such a put, and now uses one that is just over half.
