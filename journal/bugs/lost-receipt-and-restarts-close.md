# A lost receipt can close a channel that has no HTLC, if a second writer came and went and the replicas then restarted

- State: open
- Harm: stops
- Found by: an independent reader of the manual
- Test: `a_look_finds_that_update_saved_after_the_replicas_have_restarted` in `crates/quorum/tests/protocol/receipts.rs`

**How it showed.** Only in a test. The replicas cannot tell that the update which removed the last HTLC was saved, so that HTLC's expiry closes the channel. It ends as soon as a node runs again.

**Cause.** Whether a tail was accepted or only copied is [kept in memory](lost-receipt-closes.md).

**Tried.** Counting every tail as accepted is unsafe, as that entry tells. Storing the mark would add to every copied record on disk, and has not been done.
