# Stores that were newer than the backups, but still lacked a proven state, ended BEHIND

- State: fixed
- Harm: revoked state
- Found by: a developer, reading how a setback ends
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** Two channels were proven to have lost updates. Three stores came back that held the first one's, and not the second's. Closes resumed on every other channel, though those stores were old too.

**Cause.** A store counted as returned if it held the state of the setback's first proof.

**Fix.** A replica that has copied from three returned stores, and still lacks a proven state, opens a new setback for that state.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
