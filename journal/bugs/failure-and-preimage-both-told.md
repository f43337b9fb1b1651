# An HTLC that timed out on chain can be told both as failed and as paid

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_failure_is_not_followed_by_a_preimage_while_the_replicas_that_told_it_are_away` in `crates/claims/tests/chain/refunds.rs`

**How it shows.** Two replicas tell a failure, and stop before the others copy it. The node saves a retry's preimage, and the other three tell it on the closed channel. A failure and a preimage within about 0.1 s can do the same. We have taken that HTLC back, so neither answer loses money.

**Cause.** A preimage on any channel paid the HTLC, unless a failure had been stored first, and nothing ordered the two.

**Fix.** [The chain decides an output](../outcomes.md#the-chain-decides-an-output). No preimage from elsewhere pays it, so there is nothing to order.

**Cost.** A node hears `HtlcFailed` for an output that we took back, even if it has saved the preimage.

**Not covered.** [A claim that one replica alone has seen](lone-mempool-claim-is-told-twice.md).
