# `pool renew` wrote a `siblings` file on which no replica of 0.5.0 starts

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `a_fleets_clusters_are_siblings_and_a_later_one_can_join_them` in `crates/quorumwatch/tests/operator/init.rs`

**How it showed.** The operator's program was upgraded first. After a renewal and a blackout no replica came back, and a cheat went unpunished.

**Cause.** Each line had gained a sweep address, which 0.5.0 refuses.

**Fix.** The address follows `#sweep=`, which 0.5.0 takes for a comment.
