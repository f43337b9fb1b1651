# `replay --settle` blames the cluster for requests that it has not sent yet

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `the_updates_of_settling_are_timed_from_when_they_are_sent` in `crates/quorumwatch/tests/replay/events.rs`

**How it showed.** With 1,000 nodes, both checkers found a stall of 6 to 13 s in each of 12 cells. All began at the moment when settling did.

**Cause.** The player resolves the HTLCs of open channels a few thousand at a time, and recorded all of them as offered at the start. A node whose first came late in that order seemed to wait with nothing saved. With one node, the saves of its other channels had hidden this.

**Fix.** Such an update's `t` is when the player hands it to the writer. A trace's own events keep their times.
