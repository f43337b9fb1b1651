# A lost receipt can close a channel that has no HTLC, if a second writer came and went

- State: open
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `a_look_finds_an_update_saved_though_a_later_writer_has_come_and_gone` in `crates/quorum/tests/protocol/receipts.rs`

**How it showed.** The step that removed the last HTLC was saved, and the node died with the receipt on its way. A new gateway took over and died a second later. At the old HTLC's expiry the cluster published our newest commitment.

**Cause.** A look counts a tail as saved only if no higher epoch is promised, and the new writer had not saved it again yet.

**Tried.** Nothing yet. Dropping that condition is unsafe, as the model's `look-heeds-promise` shows, because a copied tail is no acceptance. A tail would have to record whether it was accepted or copied, which changes the disk format.
