# When outages follow each other on a cluster with no CPU to spare, penalties and closes can be many blocks late

- State: seen
- Harm: late penalty
- Found by: a check of the promises on an unreleased build
- Test: none for what may be left

**How it showed.** Five replicas and 100 nodes shared 11 busy cores, with blocks 4 s apart. Of 1,815 cheats, 49 were punished late, in up to 18 blocks, and 10,688 of 14,078 closes were late. Every cheat was punished in the end. Alone on 32 cores, the run passed.

**Cause.** Only partly known. The one penalty that was traced [was older than three blocks at a start](start-misses-older-cheats.md), which is mended. The rest may be [a want of speed](plans-starve-closes.md). The run has not been repeated.
