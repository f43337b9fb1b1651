# Three newer stores that return in a blackout, and restart before they have rejoined, stop the cluster until a stand-in is mounted again

- State: fixed
- Harm: stops
- Found by: a developer, following a lead from reading
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** The cluster was behind, all five lost power, and three started on their newer stores. Another replica was trusted first, and the three restarted while they were still copying. They then counted as lost, and `replace` did not end that. With one or two such stores it does. No data is lost, and the test also plays the runbook's way out.

**Cause.** A new name for the setback empties its count of returned stores. That a store [had been counted](rename-strands-returning-stores.md) is kept only in memory.

**Tried.** No fix was built. Storing that mark would let a copy of the disk inherit it, and so pass for returned in a later setback.

**Fix.** A real disk that returns is no longer a lost store, so there is no return to remember. See [salvage](../salvage.md).
