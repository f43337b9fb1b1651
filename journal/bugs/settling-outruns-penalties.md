# `replay --settle` called sound penalties late on a busy machine

- State: fixed
- Harm: minor
- Found by: continuous integration
- Test: `test_settling_waits_for_a_slow_penalty` in `testing/faults/tests/test_player.py`

**How it showed.** With four runs on two cores, the trace of one punished cheat failed 22 of 60 times: "took 13 blocks to punish".

**Cause.** After 30 ms of a quiet mempool the player mined 12 blocks at once, even while a penalty was due and not yet sent.

**Fix.** The player knows which outputs are due from its own cheats and orders. A settling block waits up to 10 s for them, and is then mined alone and counts. A trace's own blocks never wait. `test_a_penalty_that_is_held_back_for_three_blocks_is_late` shows that a late penalty still fails.
