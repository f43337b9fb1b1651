# One node's value that was damaged on every replica kept every empty store from being trusted

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_value_that_is_damaged_everywhere_keeps_no_other_node_from_its_own` in `crates/consensus/tests/protocol/unreadable_values.rs`

**How it showed.** One byte of a value was changed on all five disks. Each replica that was then replaced got its channels back, and stayed doubted. After a third, other nodes could not read their values.

**Cause.** A replica that could not read a value did not answer for it, so that nobody took the value for absent. A rejoin waited for that answer, and so did catching up.

**Fix.** The answer names such values. If no peer has the bytes, a rejoin [takes the stamp alone](../values-on-disk.md#damage). It still waits while a peer is away, since that one may have the last copy.
