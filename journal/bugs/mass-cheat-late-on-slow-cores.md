# On slow cores, the penalties of a mass cheat take over 3 blocks if those come seconds apart

- State: fixed
- Harm: late penalty
- Found by: continuous integration
- Test: `mass_cheat_five_nodes_with_quick_blocks` in `crates/quorumwatch/tests/replay/scenarios.rs`, and `the_preimages_that_one_block_shows_are_saved_together` in `crates/claims/tests/chain/turns.rs`, and `quick_blocks_make_nobody_else_sign_what_the_first_in_turn_has_just_sent` in `crates/claims/tests/chain/turns.rs`

**How it showed.** On a busy machine, 14 of 101 cheats took four blocks that came 1.25 s apart. 701de06 slowed the blocks of that test, and this one has the earlier pace. `cheats_in_mass_close` has failed on two slow cores too.

**Cause.** Needless work fell just after each block, when the penalties have to be signed again. Every watcher saved the block's preimages one by one, going through the channel's whole record for each.
A block had other replicas sign what the first in turn had only just sent. The simulated chain parsed a large penalty whole for each of its inputs.

**Fix.** Preimages are saved together, and a block ends no turn for a penalty that was just sent. The simulated chain parses only the witness that it checks. [The work of a mass cheat](../mass-cheat-work.md) has the figures.
