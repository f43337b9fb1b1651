# On a starved machine, a penalty or an urgent close could wait behind routine work

- State: fixed
- Harm: late penalty
- Found by: replays of a mass cheat on two busy cores
- Test: `a_penalty_waits_for_no_place_that_a_mass_close_holds` in `crates/claims/tests/chain/slowness.rs`, and `a_close_near_its_deadline_does_not_give_way_to_updates` in `crates/claims/tests/chain/slowness.rs`, and `a_penalty_waits_for_no_look_at_the_cheaters_channel` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** With blocks 1.25 s apart, penalties took 4 to 7 blocks. One left 8.6 s after its cheat.

**Cause.** Penalties shared task slots with closes, which gave way to updates up to their deadlines. A penalty's majority round also waited for any large update in flight on its channel.

**Fix.** Penalties, claims near their deadline and the rest each have slots of their own, and only the rest give way to updates (`claims/src/priority.rs`). A penalty's round does not read the cheater's channel. A channel that begins to close has its funding looked up ahead of the open ones.

**Cost.** A mass close with few blocks to spare now competes with updates for the cores.
