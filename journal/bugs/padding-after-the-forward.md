# A peer that pads our commitment after a forward can price it out and win the HTLC, unless the node accepts few HTLCs

- State: open
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `a_forward_is_declined_or_won_though_its_commitment_is_padded_afterwards` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** At 50 sat/vB, 479 HTLCs of 354 sat came after a forward of 500,000 sat was paid. Our commitment then cost twice what it saves, and was unconfirmed at the expiry.

**Cause.** The peer decides what our commitment weighs, up to the node's `max_accepted_htlcs`, and the cluster takes no part in that choice.

**Tried.** A forward from a commitment that is padded already is declined, and the rules for a node now ask for at most 50 HTLCs, which is LDK's default. That bounds the loss at about 130,000 sat at 50 sat/vB.
The cluster has only two other moves, and each is worse. Paying anyway loses more than the HTLC. Refusing the padded commitment closes the channel, which any payer could then do in a fee spike, as could an honest burst of mixed sizes.

**What holds.** The cluster now holds a channel to [the slots that it was opened with](../fee-share.md). What they leave is [a bound](../../docs/channel-rules.md#padding), which another test asserts.

**Left to try.** Admitting a forward only if it would pay for the worst padding that the slots allow. Where we have no balance, that declines every forward under the bound. It has not been built or measured.
