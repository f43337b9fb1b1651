# A lost receipt can close a channel that has no HTLC, if a second writer came and went

- State: fixed
- Harm: stops
- Found by: an independent tester of suspected losses
- Test: `a_look_finds_an_update_saved_though_a_later_writer_has_come_and_gone` in `crates/consensus/tests/protocol/receipts.rs`

**How it showed.** The step that removed the last HTLC was saved, and the node died with the receipt on its way. A new gateway took over and died a second later. At the old HTLC's expiry the cluster published our newest commitment.

**Cause.** A look counted a tail as saved only if no higher epoch was promised, and the new writer had not saved it again yet. Dropping that condition is unsafe, as the model's `look-heeds-promise` shows, because a tail that was copied later is no acceptance.

**Fix.** A replica remembers which tails it copied under another promise than their writer's (`consensus/src/tails/late_tails.rs`). Any other is an acceptance whatever has been promised since. The model has the rule.

That memory ends with the process. So the close [still came after restarts](lost-receipt-and-restarts-close.md).
