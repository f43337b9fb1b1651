# A replica that had missed a proof took an order to close a channel that has lost updates

- State: fixed
- Harm: revoked state
- Found by: a test on real processes, on a loaded machine
- Test: `a_replica_that_has_missed_the_proof_takes_no_order` in `crates/consensus/tests/protocol/accepted_losses.rs`

**How it showed.** `check_secret` answered `Behind`, and a `close` just after it succeeded, in 3 of 90 runs under 0.7.0. It takes a channel from before a loss that 0.4.0 accepted, since any other proof stops the whole cluster. The channel was frozen at its revoked state. A replica that holds the proof never signs that state, and no broadcast was looked for.

**Cause.** Three replicas hold the proof when the verdict is given, and the order may go to a fourth. Its look at a majority heeded a node's doubt, and not a proof.

**Fix.** The look refuses the order by the rule that a replica applies to its own record: `is_left_to_peer`.
