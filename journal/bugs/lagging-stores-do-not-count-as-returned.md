# A newer store that missed the last update does not count as returned, so ending BEHIND can take all five

- State: open
- Harm: stops
- Found by: an independent tester of the fixes for restores
- Test: `three_newer_stores_end_it_though_two_missed_the_last_update` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** One zone lost power an update before the rest. After a restore, its two newer stores and a third were put back. They held everything, and `status` still said BEHIND, with one store returned. The other two end it. If they are gone, only `accept-loss` does.

**Cause.** A store counts only if it starts with the state of the setback's first proof, which two of five sound stores may lack.

**Tried.** Nothing yet. Counting every store that starts unaware of the setback would count the backups too. The likely fix is to count one that starts with any saved state beyond what the stand-ins noted, and to rely on the check at the end for the proven states.
