# One payer that held its payments could stop all forwards of an LDK node

- State: fixed
- Harm: stops
- Found by: the developers
- Test: `a_declined_payer_stops_no_other_and_can_still_pay_the_node` in `crates/ldk/tests/node/declines.rs`

**How it showed.** With 1,000,000 sat in the fee wallet, one channel's 50 held forwards use up the room. The recommended wallet takes about 18 such channels.

**Cause.** LDK asks nobody before it forwards. The connector declines by raising the onward channels' deltas, which stops every payer alike. So it cannot apply [the rule that leaves room](one-payer-stops-all-forwards.md).

**Tried.** 55a8189f had LDK park such a forward, and then failed it. That was undone, since [the failure was permanent](ldk-decline-erases-onward-channel.md).

**Fix.** The handler [declines one HTLC](../ldk-declines.md) as it arrives, and applies that rule. The scene has a second payer.
