# An LDK node that hears the verdict on a proof late doubts no channel, and can publish a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `a_proof_that_meets_an_outage_is_not_lost` in `crates/ldk/tests/node/proofs.rs`

**How it showed.** A node started plainly on restored stores. Its lines to the replicas stalled for 4 s as a guarded channel's peer greeted it, and that peer stayed away. After `accept-loss` the node published an adopted channel's old commitment, and lost 9,997,074 sat to the penalty.

**Cause.** After 2 s the handler left the secret to a background task, which dropped the verdict.

**Fix.** That task records the loss, as a start would, which puts every channel in doubt.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
