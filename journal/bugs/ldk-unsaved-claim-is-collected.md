# The cluster collects a claim that never reached the LDK node's store, and the standby fails that payment

- State: open
- Harm: wrong answer
- Found by: an independent tester of the connectors
- Test: `a_standby_knows_a_claim_that_the_cluster_collects` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node claimed while the replicas kept facts but no values, with the payer away, and was killed. The standby failed the HTLC. The cluster closed the channel and collected 500,000 sat.
It is the same if the node lives until LDK has closed the channel, and ends before there is room. The payer then has `PaymentSent`, and no node gets `PaymentClaimed`.

**Cause.** The preimage [sets out with the monitor's update](ldk-claim-then-stop-is-lost.md), and can be saved without it. A start gives LDK no preimage that only the cluster has.

**Tried.** Sending it only once that commit is saved [lost the payment](ldk-claim-waits-for-its-commit.md), and did not help on a closed channel.
Left to try: have a start claim or report what the cluster has collected. `claim_funds` strands a payment that lacks a part, so it must check that first.
