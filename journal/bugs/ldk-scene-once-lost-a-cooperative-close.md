# On a crowded machine, an LDK scene with a quickened timer once gave up a cooperative close in an outage

- State: seen
- Harm: minor
- Found by: CI
- Test: `ldk_routing --safety cooperative-outage`, which has passed since

**How it showed.** Once. The scene ticks LDK's timer every 1.6 s and not every minute, so the node has 3.2 s to hang up.

**Cause.** Not proven. [A waiting question](waiting-question-hides-an-outage.md) and [an unsaved step](ldk-unsaved-step-forces-cooperative-close.md) would each fail the scene, and both are fixed.
The old code passed 120 runs at a load of 200, 40 with a burst of blocks before the outage, and 48 with the chain paused. It lost the close only when the node's own process was stopped for most of the 3.2 s.
