# Putting one current store back aborted all five replicas, again and again

- State: fixed
- Harm: stops
- Found by: an independent tester of the core protocol
- Test: `a_channel_that_both_histories_froze_stops_no_replica` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Peers had closed six channels since the backup. The restored stores saw the spends, and froze those channels at older states. Once the first newer store was back, every replica stopped with "a change to channel ... would change the state at which it is frozen".

**Cause.** Two certificates for one channel merged by their ballots, and the side with the lower one broke its own invariant.

**Fix.** A replica keeps its own certificate, leaves the other out of the copy, and marks the channel as forked. The newer saved state is still merged, so claims on the peer's commitment go on. A freeze that ends just after such a copy does the same.
