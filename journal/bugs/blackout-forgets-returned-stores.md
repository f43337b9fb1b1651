# A blackout on the way back from BEHIND forgets the stores that have returned, so that it can take `accept-loss`

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** One newer store returned, all five lost power, and two more returned. The cluster stayed behind. The last two stores end that, unless three were forgotten. `accept-loss` ends it too.

**Cause.** After a blackout the stores may be backups from a setback that has ended since, so the count starts again. A store counts only as it returns, which it cannot do twice.

**Tried.** Keeping the count would let two such backups and one current store end the setback, and those meet no earlier majority. A store that returns could tell the two cases apart, by whether it knows the setback as ended. But the count would then have to say who came before the blackout, and a replica of 0.3.0 would pass it on without that.

**Fix.** Nothing counts returned stores any more. A real disk is whole and one that has tripped is lost, and each store knows that of itself. See [salvage](../salvage.md).
