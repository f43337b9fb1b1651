# Rebuilds can lose a channel's short id

- State: open
- Harm: minor
- Found by: a tester
- Test: `a_label_that_two_replicas_missed_outlasts_rebuilds_of_the_others` in `crates/consensus/tests/protocol/rejoining.rs`

**How it shows.** Two replicas are down while a Core Lightning channel confirms. Stop the node, and start those two. Then give the other three new disks in turn, each beside four ready replicas. After one to three rebuilds, `channel show` no longer takes the channel's short id.

**Cause.** By reading: a label is no part of a summary (`crates/quorum/src/summary.rs`). So the two never learn that they lack it, and a rebuild that copies their record looks no further.

**Next.** Hash the label into the summary.
