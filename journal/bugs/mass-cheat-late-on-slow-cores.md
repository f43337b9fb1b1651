# On slow cores, the penalties of a mass cheat take over 3 blocks if those come seconds apart

- State: open
- Harm: late penalty
- Found by: continuous integration
- Test: `mass_cheat_five_nodes_with_quick_blocks` in `crates/quorumwatch/tests/replay/scenarios.rs`

**How it showed.** On a busy machine, 14 of 101 cheats took four blocks that came 1.25 s apart. 701de06 slowed the blocks of that test, and this one has the earlier pace. `cheats_in_mass_close` has failed on two slow cores too.

**Cause.** Those three blocks hold about 6 core-seconds of work, a fifth of it the simulated chain's own.

**Tried.** Nothing yet. Each replica signs every claim, which is the likely place to save.
