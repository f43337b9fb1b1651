# A payment that LDK had reported as claimed was lost if the node ended within half a second

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `one_that_ldk_has_reported_outlives_a_kill` in `crates/ldk/tests/node/claims.rs`

**How it showed.** With the payer away, the node ended 40 to 190 ms after `PaymentClaimed`, and the payer took back 2 or 3 of 3 payments.

**Cause.** A regression from the fix of [a late claim](ldk-late-claim-is-collected.md). The guard looked before `claim_funds` had run, and next at its 500 ms tick.

**Fix.** On the cluster's store the monitor's update shows the claim. The preimage goes out then, and LDK hears that the update is saved only once the preimage is too.
On a node's own store LDK calls nothing of the guard's, so the guard wakes `process` after 1 ms and at pauses that grow by a quarter. If the loop does not wake within 10 ms, [the stored monitor decides](ldk-refused-claim-on-closed-channel.md).

A new `guard.claim_funds` would have left existing programs as they were. Sending every timely claim at once is simpler, but collects a payment that the node has cancelled, or that LDK refuses for an unknown even TLV.

**Cost.** On a node's own store, [an end just after the claim](ldk-exit-at-a-claim.md) still leaves the preimage to the next start.
