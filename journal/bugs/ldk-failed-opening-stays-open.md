# Each opening of an LDK node's that fails before `funding_signed` stays an open channel in the cluster for good

- State: open
- Harm: minor
- Found by: a tester of the LDK connector
- Test: `an_opening_that_fails_is_not_listed_as_open` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** After 17 kills during openings, `status` said "20 open" for 4 channels.

**Cause.** The guard forgets the opening without telling the cluster, which gives up only the unfunded channels of peers.

**Tried.** Freezing it only makes it "closing, unconfirmed". The replicas would also have to prune a frozen channel with no commitment of ours, which is not built.
