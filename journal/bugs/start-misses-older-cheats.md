# Replicas that started found a cheat of over three blocks ago late

- State: fixed
- Harm: late penalty
- Found by: a check of the promises on an unreleased build
- Test: `slow_replicas_that_start_punish_an_older_cheat_as_soon_as_a_new_one` in `crates/claims/tests/chain/hurried.rs`

**How it showed.** In [a starved run](deep-backlog-makes-claims-late.md), and in a test with slow Bitcoin nodes, where the penalty took four to six blocks from the start.

**Cause.** A starting replica [read only the last three blocks](start-finds-cheats-late.md), so an older cheat waited for the look-up of every funding.

**Fix.** It reads on backwards for as long as that look-up lasts. Storing the last block that was read would not help a new or restored disk.

**Cost.** A start with many channels reads up to 200 more blocks, three at a time.
