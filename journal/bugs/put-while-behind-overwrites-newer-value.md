# A value that was put while the cluster was behind overwrote the newer one when the lost stores returned

- State: fixed
- Harm: lost data
- Found by: a developer, reading for the same mistake as with updates
- Test: `a_value_of_the_lost_stores_is_not_overwritten_while_they_are_away` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** A value was put after the backup. On the restored stores, with the loss proven, the node put another under the same id. That one was left once the newer stores were back.

**Cause.** The highest stamp wins, and a node that starts on restored stores builds on old values under a later epoch.

**Fix.** During a setback no replica takes a new put. Reads, and their write-backs, go on.

**Cost.** A node whose store is in the cluster can write nothing while the cluster is behind.
