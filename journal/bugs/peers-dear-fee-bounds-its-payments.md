# A peer that once set a commitment fee over the channel's limit cannot spend all of its balance, and the channel closes if it tries

- State: limit
- Harm: stops
- Found by: a review
- Test: `a_peer_must_keep_only_what_its_fee_was_over_the_channels_limit` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** A stock LDK peer funded 1,000,000 sat at 60 sat/vB. Fifty HTLCs of 400 sat came each way, and failed. A later payment that nearly emptied its side was refused.

**Cause.** The peer can still mine that commitment, and a penalty takes only what its fee leaves. Saving the payment would put more than the fee limit at risk, and refusing the fee would have closed the channel sooner.

**The bound.** It must keep only the excess, and its channel reserve counts towards that. There is none up to 35 sat/vB, however a payer fills the slots, or up to 585 without HTLCs.
The settings of 0.4.0 allowed this channel 52 sat/vB with full slots, at a risk of 240,500 sat in place of 164,525.

**Weighed again, and not built.** Failing only the payment that reaches into the excess has [the same gaps as for dust](payers-dust-closes-channel.md).
A larger channel reserve moves the bound and does not end it: 60 sat/vB on full slots would take 11% of this channel, from every peer and for good.
