# Beside two replicas that lagged, a current cluster refused facts as if it had lost updates

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the core protocol
- Test: `two_replicas_that_lag_do_not_say_that_the_cluster_is_behind` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** One zone's two replicas missed three updates, and returned with their links to the others cut. About 40 of 100 calls with a trimmed HTLC's preimage were refused as `ClusterBehind`. No release had this bug.

**Cause.** A replica that is shown a secret which it lacks suspects a loss until a look settles that, and gave the suspicion as its cause. The writer [passes over only one](lagging-replica-names-refusal.md) such answer.

**Fix.** A replica that only suspects has the writer ask again.
