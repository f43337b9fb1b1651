# After newer stores returned with no proof, a running node could save no step on a channel that it had read from the backups

- State: fixed
- Harm: stops
- Found by: a developer
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** Only in a test. Every step of the channel ended as unknown until the node connected again.

**Cause.** A writer reads each channel once in an epoch. Only the start or end of a setback made it take a new one, and with no proof there is neither.

**Fix.** A store that another has stood in for, and that finds all five incarnations changed, raises its promise too when it has rejoined. As for [its tails](last-update-gives-way.md), that misses a store whose machine rebooted more often than its stand-in's.

**Cost.** One old backup can do the same, and the writer then reads each channel again.

**Since 0.5.0.** Restored stores answer no read. After whole images the writer reads again if a proof came, and must otherwise be restarted. See [salvage](../salvage.md).
