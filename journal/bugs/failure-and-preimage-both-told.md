# An HTLC that timed out on chain can be told both as failed and as paid

- State: open
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_failure_is_not_followed_by_a_preimage_while_the_replicas_that_told_it_are_away` in `crates/claims/tests/chain/refunds.rs`

**How it shows.** Two replicas tell a failure, and stop before the others copy it. The node saves a retry's preimage, and the other three tell it on the closed channel. A failure and a preimage within about 0.1 s can do the same. We have taken that HTLC back, so neither answer loses money.

**Cause.** A replica tells a failure once it has stored it, and does not wait until a majority has.

**What a fix needs.** No code was tried. A majority must order the two, and [ballots would delay the preimage](../outcomes.md).

- Telling a failure only once three replicas hold it ends the first scene and not the second. Facts merge by union, so a failure that one replica has stored still spreads after three others have told the preimage.
- **Left to try:** each replica stores a vote of its own for whichever it meets first, and either outcome is told on three votes. A split vote can wait for the absent replicas, since the node has the preimage then. Rebuilt stores, full disks and replicas of 0.5.0 each need a rule, so it needs a model first.
