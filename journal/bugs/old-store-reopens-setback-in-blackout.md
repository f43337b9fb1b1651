# After a blackout, one old store from a time when the cluster was behind makes the sound ones count as lost, and can mark a sound channel as forked

- State: open
- Harm: money
- Found by: independent testers of the operator's tools and of the fixes
- Test: `nor_does_one_change_the_other_four_after_a_blackout` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** The cluster had been behind, and had recovered. After a later blackout, one replica started on a copy from that time. `status` asked for `replace` on the four others, and on all five once the real disk was back. That ends it. A step that was never saved can also be noted as a revocation, and an HTLC of 3,000,000 sat was lost. Two copies do the same.

**Cause.** [The earlier fix](old-store-reopens-setback.md) needs trusted peers. With none, the four take up the old setback, and each takes itself for a store that returns in place of a stand-in. One old copy beside four sound stores looks like one stand-in beside four that have returned.

**Tried.** Two fixes were built, and testers showed that each could publish a revoked commitment, so both were undone.

- The four took the setback up without counting as lost. They forgot the last writer, so a replaced gateway took over, and three true returns [dropped a saved update](returning-stores-drop-a-saved-update.md).
- A doubted replica went by three peers, and the copy gave its setback up and counted as lost. Three true returns then outvoted two stand-ins and never heard of the setback. So a fork went unmarked, and a saved update was lost.

What is left is for a store to keep the names of all the setbacks that it has got over, which changes the disk and wire formats.
