# A standby whose successor could not start was tried for ever, and blocked the cell's other repairs

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `a_repair_that_does_not_begin_gives_way_to_another_slot_and_another_standby` in `crates/pool/tests/pool/progress.rs`

**How it showed.** A standby lacked its Bitcoin node's password. The repair stayed there beside a sound standby, and a second dead host was not made good either.

**Cause.** The agent counted a failure only when a successor's peers refused it, and no failure let another slot go first.

**Fix.** The placer gives up any move whose successor is not accepted in 30 s, whatever the cause, and prefers the slot and the standby that have failed least. The agents' count is gone.

**Cost.** A standby that its peers cannot reach is given up after 30 s, and not about 20.
