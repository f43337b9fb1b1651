# The cluster collected a claim that never reached the LDK node's store, and the standby failed that payment

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the connectors
- Test: `a_claim_that_no_standby_would_know_is_not_collected` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node claimed while the replicas kept facts but no values, with the payer away, and was killed. The standby failed the HTLC. The cluster closed the channel and collected 500,000 sat.

**Cause.** The preimage [set out with the monitor's update](ldk-claim-then-stop-is-lost.md), and could be saved without it.

**Fix.** It sets out once that commit is saved. `PaymentClaimed` still waits for both. Having a start claim whatever the cluster knows was the other way, but `claim_funds` strands a payment that lacks a part.

**Cost.** A claim takes one more round trip. On full disks a node that lives gives the cluster the preimage only once LDK's close has confirmed, which begins 36 blocks before the expiry.
