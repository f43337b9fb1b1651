# A Core Lightning node that left a lost cluster declines some forwards under its next one

- State: open
- Harm: minor
- Found by: a tester of the clients
- Test: `a_node_that_has_left_forwards_freely_under_a_new_cluster` in `crates/cln/tests/scripted/stranded.rs`

**How it shows.** Run `recover --without-cluster`, wait until the node lists no channel, and run `leave`. Open a channel as a stock node. Then run `setup` with a new cluster, and open a guarded channel. Every forward between the two is declined with "since the recovery, an unguarded channel may be out of date", and no command ends that. After an ordinary `leave` they pass.

**Cause.** `leave_stranded` in `crates/cln/src/signer/stranded.rs` writes `Recovery::Done`, which sets `has_recovered` for good, though no channel from before the recovery is left.

**Next.** With no channel listed, write `Recovery::Never`, and clear `has_recovered` in the notes.
