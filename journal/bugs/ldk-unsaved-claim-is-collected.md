# The cluster collects a claim that never reached the LDK node's store, and the standby fails that payment

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the connectors
- Test: `a_standby_knows_a_claim_that_the_cluster_collects` and `so_does_one_that_starts_after_the_cluster_has_closed` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node claimed while the replicas kept facts but no values, with the payer away, and was killed. The standby failed the HTLC. The cluster closed the channel and collected 500,000 sat.
It is the same if the node lives until LDK has closed the channel, and ends before there is room. The payer then has `PaymentSent`, and no node gets `PaymentClaimed`.

**Cause.** The preimage [sets out with the monitor's update](ldk-claim-then-stop-is-lost.md), and can be saved without it. A start gives LDK no preimage that only the cluster has.

**Tried.** Sending it only once that commit is saved [lost the payment](ldk-claim-waits-for-its-commit.md), and did not help on a closed channel.
Two more were dropped on paper. Giving the monitor the preimage has LDK claim as it reads the manager, but with no check that all parts are there, and on one peer's channels only. Holding blocks back until the first `process` would let peers connect to a node at an old height.

**First fix.** The first `process` claims each whole payment in the saved manager whose preimage the cluster has and the channel's monitor lacks. A monitor that has it has had its claim, so a second payment with that hash on the same channel is left to the node.
A node reads its missed blocks before that, and LDK would fail the payment 39 blocks before its expiry. So an expiry that is that near is put off in the manager's bytes.

**Cost.** `PaymentClaimed` then gives 499,999,999 as that HTLC's `cltv_expiry`. A start also claims a held payment whose preimage the cluster has from elsewhere, [even one that the cluster would not collect](ldk-start-claims-a-second-payment.md). As with any saved claim, LDK reports one that the payer has taken back meanwhile. [Some claims are still missed](ldk-unsaved-arrival-is-collected.md).

**Fix.** That guess gave way to [a record of each claim](../ldk-claims.md), which has none of these costs.
