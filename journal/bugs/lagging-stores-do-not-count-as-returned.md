# A newer store that missed the last update does not count as returned, so ending BEHIND can take all five

- State: open
- Harm: stops
- Found by: an independent tester of the fixes for restores
- Test: `three_newer_stores_end_it_though_two_missed_the_last_update` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** One zone lost power an update before the rest. After a restore, its two newer stores and a third were put back. They held everything, and `status` still said BEHIND, with one store returned. The other two end it. If they are gone, only `accept-loss` does.

**Cause.** A store counts only if it starts with the state of the setback's first proof, which two of five sound stores may lack.

**Tried.** No rule can count such a store safely. It has the same bytes as a later backup, which is newer than the stand-in and older than the loss. Two such backups and one current store meet no earlier majority, so they can lack another channel's last update, for which no proof has come. Ending the setback would then publish a revoked commitment, while waiting only leaves the choice to the operator.
