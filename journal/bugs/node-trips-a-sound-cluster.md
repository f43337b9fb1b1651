# One added node could put a sound cluster into salvage, for good

- State: fixed
- Harm: security
- Found by: a tester of the core
- Test: `an_invalid_rival_of_a_saved_tail_trips_no_store` in `crates/consensus/tests/protocol/hostile_nodes.rs`

**How it showed.** A node had a valid update flushed, withheld its receipt, and sent an invalid one for the same place. All five stores tripped, and no real disk existed to return.

**Cause.** A record noted a displaced tail only beyond what it still held, and the unchecked rival counted as held. The check then dropped that without a trace, so the kept shares proved more than had ever been accepted.

Reading found a second way. A look counted acceptances by their stamp, so invalid updates under a valid one's stamp saved it on one replica, whose receipt then proved a loss.

**Fix.** Only a valid state stands in for one that has gone, in a merge too (`KeepBesideUnchecked` in the model). A look counts no acceptance of another update, and settles only the one that it has checked.

**Cost.** None.
