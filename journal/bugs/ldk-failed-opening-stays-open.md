# Each opening of an LDK node's that failed before `funding_signed` stayed an open channel in the cluster for good

- State: fixed
- Harm: minor
- Found by: a tester of the LDK connector
- Test: `an_opening_that_fails_is_not_listed_as_open` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** After 17 kills during openings, `status` said "20 open" for 4 channels.

**Cause.** The guard forgets the opening without telling the cluster, which gave up only the unfunded channels of peers.

**Fix.** The replicas also give up a channel that is ours to fund and has no commitment of ours, once its funding has been missing for 2,016 blocks. They prune it, since no node sends a funding without that commitment. That covers every kind of node, and one that never returns.

**Cost.** It is listed as open for those two weeks. The test had wanted it gone after a restart, and now wants it pruned after those blocks, as the tester's scene allows.
