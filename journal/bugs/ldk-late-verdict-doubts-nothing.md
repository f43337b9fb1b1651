# An LDK node that hears the verdict on a proof late doubts no channel, and can publish a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `a_proof_counts_though_its_verdict_is_late` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** A node started plainly on restored stores. Its lines to the replicas stalled for 4 s as a guarded channel's peer greeted it, and that peer stayed away. After `accept-loss` the node published an adopted channel's old commitment, and lost 9,997,074 sat to the penalty.

**Cause.** After 2 s the handler left the secret to a background task, which dropped the verdict.

**Fix.** That task records the loss, as a start would, which puts every channel in doubt.
