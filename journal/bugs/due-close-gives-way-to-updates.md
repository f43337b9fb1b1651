# On a saturated machine, a close gives way to updates for four of its six blocks

- State: fixed
- Harm: money
- Found by: a replay of `cheats-in-mass-close` on one core
- Test: `a_close_near_its_deadline_does_not_give_way_to_updates` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** Of 300 closes, 60 took seven blocks.

**Cause.** A claim ran on threads of low priority until it had two blocks to spare. Only closes that fill four blocks had the usual priority from the start.

**Fix.** No claim that is due within six blocks gives way to updates.

**Cost.** A smaller mass close now competes with updates for the cores, as one of 10,000 already did.
