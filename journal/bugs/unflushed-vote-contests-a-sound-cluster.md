# A late message from before a power cut could stop a sound cluster, as if a real disk had turned up beside its image

- State: fixed
- Harm: stops
- Found by: the simulator
- Test: `a_vote_that_a_power_cut_took_contests_nothing_however_late_its_news_arrives` in `crates/consensus/tests/protocol/resumptions.rs`

**How it showed.** In 4 of 8,000 storms, the first at seed 54934. No release had it, and nothing was lost. Every replica stopped until the operator gave `--not-rolled-back`.

**Cause.** Pongs and lists of changes told the store's last vote before it was flushed. The power went, the cluster resumed on the store without that vote, and the message arrived afterwards. It looked like the word of a [newer disk](../contests.md).

**Fix.** A pong tells the last vote with which the store opened, which is all that a returning disk has. A list of changes waits for the flush, as pages do.
