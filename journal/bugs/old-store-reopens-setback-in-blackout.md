# After a blackout, one old store from a time when the cluster was behind made the sound ones count as lost, and could let a replaced gateway take over

- State: fixed
- Harm: money
- Found by: independent testers of the operator's tools and of the fixes
- Test: `stores_that_once_tripped_do_not_end_a_cluster_that_an_earlier_release_has_resumed` in `crates/consensus/tests/protocol/tripped.rs`

**How it showed.** The cluster had been behind, and had recovered. After a later blackout, one replica started on a copy from that time. `status` asked for `replace` on the four others, which then forgot the last writer. A step that was never saved could be noted as a revocation, and an HTLC of 3,000,000 sat was lost. Two copies did the same.

**Cause.** [The earlier fix](old-store-reopens-setback.md) needs trusted peers. With none, the four took up the old setback, and each took itself for a store that returns in place of a stand-in. One old copy beside four sound stores looked like one stand-in beside four that have returned.

**Fix.** A setback keeps the numbers of the last eight that it has taken the place of, and its ending counts for those too. A store that starts with one of them open is old, and counts as lost. Stand-ins are never mistaken for that, since a setback that a restored cluster runs on takes a new name.
The simulator's restores now copy stores during a setback and start on them later. That also showed that a store which had written a channel off never counted as returned to a setback that this channel proved. It does now.

Two earlier fixes were built, and testers showed that each could publish a revoked commitment, so both were undone.

- The four took the setback up without counting as lost. They forgot the last writer, so a replaced gateway took over, and three true returns [dropped a saved update](returning-stores-drop-a-saved-update.md).
- A doubted replica went by three peers, and the copy gave its setback up and counted as lost. Three true returns then outvoted two stand-ins and never heard of the setback. So a fork went unmarked, and a saved update was lost.

**Cost.** 32 more bytes in a setback, on disk and on the wire. Three such copies beside two current stores now count as three lost stores. [A setback that no store has heard of](unheard-of-setback-reopens.md) is still taken up.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
