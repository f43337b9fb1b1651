# Newer stores that return with no proof, after a step on the backups, can leave the cluster behind until `accept-loss`

- State: fixed
- Harm: stops
- Found by: the fixes to reads and restores
- Test: `a_secret_of_the_history_that_gave_way_stops_no_other_channel` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** With all five newer stores back, every update and close was refused, on untouched channels too.

**Cause.** The longer history won the merge, and the channel was marked as forked. The running gateway then showed a secret of the other history, which the record did not cover and which a look by the longer history did not find. That opened a setback, and no store could end it.

**Fix.** The mark of a fork now holds our newest commitment of both histories, so a secret of either proves nothing new (`consensus/src/trust/forks.rs`). A look that weighs a proof asks for every record, and not only for what adds to its own.
