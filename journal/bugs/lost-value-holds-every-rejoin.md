# One node's value that is damaged on every replica keeps every empty store from being trusted

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_value_that_is_damaged_everywhere_keeps_no_other_node_from_its_own` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** One byte of a value was changed on all five disks, which is not a covered fault. Each replica that was then replaced got its channels back, and stayed doubted. A third was replaced although `status` showed those two. Other nodes then could not read their values, and a new put of the damaged id no longer helped. Updates went on.

**Cause.** A replica that cannot read a value did not answer for it, so that nobody takes the value for absent. A rejoin waited for that answer. Release 0.4.0 held values in memory, and so could write them again.

**Fix.** A replica tells a peer that a value is damaged. The rejoin then asks all four, and if none has the bytes it [takes the stamp alone](../values-on-disk.md#damage). It still waits while a peer is away or its reads fail, since that one may have the last copy.
