# When outages follow each other on a cluster with no CPU to spare, penalties and closes can be many blocks late

- State: open
- Harm: late penalty
- Found by: a check of the promises on an unreleased build
- Test: `slow_replicas_that_start_punish_an_older_cheat_as_soon_as_a_new_one` in `crates/claims/tests/chain/hurried.rs`

**How it showed.** Five replicas and 100 nodes shared 11 busy cores, with blocks 4 s apart. Of 1,815 cheats, 49 were punished late, in up to 18 blocks, and 10,688 of 14,078 closes were late. Every cheat was punished in the end. Alone on 32 cores, the run passed.

**Cause.** Only partly known. A starting replica [reads only the last three blocks](start-finds-cheats-late.md) for cheats, so an older one waits for the look-up of every funding. The test shows that part, which fits the one penalty that was traced.

**Left to try.** A start could read back to the last block whose cheats it had answered.
