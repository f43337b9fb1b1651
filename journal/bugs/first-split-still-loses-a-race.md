# With one fee coin and three blocks left after an outage, most HTLCs can still be lost on a busy machine

- State: seen
- Harm: money
- Found by: a rerun of a tester's reproduction
- Test: none

**How it showed.** The scene of [the first split](first-split-misses-late-closes.md) won 1 of 16 HTLCs once, at a load of 160. A build of c6d64492 failed it once too.

**Cause.** Not traced. Its test on the virtual clock passes.
