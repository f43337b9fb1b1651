# On a starved machine, a penalty or an urgent close can wait behind routine work

- State: open
- Harm: late penalty
- Found by: replays of a mass cheat on two busy cores
- Test: `a_penalty_waits_for_no_place_that_a_mass_close_holds` in `crates/claims/tests/chain/slowness.rs`, and `a_close_near_its_deadline_does_not_give_way_to_updates` in `crates/claims/tests/chain/slowness.rs`, and `a_penalty_waits_for_no_look_at_the_cheaters_channel` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** With blocks 1.25 s apart, penalties took 4 to 7 blocks. One left 8.6 s after its cheat.

**Cause.** Penalties share task slots with closes, which give way to updates up to their deadlines. A penalty's majority round also waits for any large update in flight on its channel.

**Tried.** Nothing yet. Penalties need slots of their own and a round that reads no channel, and a close needs full priority in its last blocks.
