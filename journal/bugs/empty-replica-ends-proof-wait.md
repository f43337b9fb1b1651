# For a while before any release, a replica that had missed every channel ended the wait for a proof for all five

- State: fixed
- Harm: revoked state
- Found by: the simulator's seeds
- Test: `a_replica_that_missed_every_channel_does_not_take_the_cluster_for_empty` in `crates/consensus/tests/protocol/proof_wait.rs`

**How it showed.** In seed 510025575 at 6955f0f, a replica was down from before the first channel was opened until after a blackout. It did not wait, and its pongs would have told the others not to. Nothing was published, but the wait is what guards restored stores.

**Cause.** A cluster with no channel does not wait, and a replica judged that by its own store. One that its witness vouches for is trusted before it has caught up.

**Fix.** Such a replica also needs two peers to say that they are empty (`consensus/src/trust/proof_wait.rs`). A pong has one more byte at its end for that, which 0.3.0 ignores. At first a replica counted its own pong too, so a tester of the fixes ended the wait with two.

**Cost.** An empty cluster whose five processes restart waits for one round of pings.
