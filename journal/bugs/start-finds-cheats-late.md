# Replicas that start amid other work find a cheat late

- State: open
- Harm: late penalty
- Found by: an independent tester of clients' records under load
- Test: `test_replicas_that_start_look_for_cheats_before_routine_work` in `faults/tests/test_chain_penalties.py`, and `replicas_that_start_find_a_recent_cheat_before_any_routine_look_up` in `crates/claims/tests/chain/nodes.rs`

**How it showed.** All five restarted during 10,000 closes, with a block every 3 s. Of 300 cheats, 92 took 4 or 5 blocks, and the last penalty left after 12.8 s.

**Cause.** A start reads no old block. It finds a cheat only when its look-up of every funding gets there, at low priority (`claims/src/tracker/channels.rs`).

**Tried.** A replica that starts, or skips blocks, reads the last three in a task of its own. Any close in them that may be a cheat is looked up first, at full priority. The cheats are now found within about 3 s. On an overloaded machine 2 of 10 penalties still missed 15 s, probably because their calls share a slow node with the routine look-ups, which do not pause for them.
