# Stores that returned during a blackout could leave four replicas doubted for good

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** The cluster was behind, all five lost power, and one started on its newer store. In 4 of 16 runs one replica became trusted and the rest waited. With three such stores, no command ended it.

**Cause.** The first replica to be trusted gives the setback a new name and empties its count of returned stores. Those that were still copying then counted as merely lost.

**Fix.** A store that has been counted as returned says so in its pages until its rejoin ends. That excuses it as before, and adds nothing to the new count.

**Cost.** One more byte in a page.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
