# The first look-ups after a start could make a recent cheat's penalty late

- State: fixed
- Harm: late penalty
- Found by: continuous integration
- Test: `replicas_that_start_put_no_batch_of_other_look_ups_in_the_way_of_a_recent_cheat` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** The fault test of [the earlier fix](start-finds-cheats-late.md) failed once, with 3 of 10 penalties late. Timed, its last penalty left after 12 to 15 s of the 15 that it has, and once after 23.

**Cause.** Long queues pause only once a cheat is known. Their first batches began while the last blocks were still being read, and shared a slow node with the cheats' own calls.

**Fix.** Those queues wait for the blocks too. The last penalty then left after 4 to 11 s.

**Cost.** After a start, the look-up of every funding begins three blocks' reading later.
