# After a blackout, one old store made the four sound ones count as lost, or mark a sound channel as forked

- State: fixed
- Harm: money
- Found by: independent testers of the operator's tools and of the fixes
- Test: `nor_does_one_change_the_other_four_after_a_blackout` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** The cluster had been behind, and had recovered. After a later blackout, one replica started on a copy from that time. `status` asked for `replace` on the four others, and on all five once the real disk was back. A step that was never saved could also be noted as a revocation, and an HTLC of 3,000,000 sat was lost.

**Cause.** [The earlier fix](old-store-reopens-setback.md) needs trusted peers. With none, the four took up the old setback, and each took itself for a store that returns in place of a stand-in.

**Fix.** Between an open setback and a later one that has ended, a doubted replica goes by what three peers say. The copy gives its own up and counts as lost, like any old store, and the four change nothing.

**Tried.** The first fix let the four take the setback up without counting as lost. A tester broke it in five ways: the four forgot the last writer, so a replaced gateway took over; [two ways](returning-stores-drop-a-saved-update.md) to a [revoked commitment](old-copy-skips-the-proof-wait.md); the false fork; and a restart that left the cluster behind. It was undone.
