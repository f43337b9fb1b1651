# Any payer's small payments can close a small channel of an LDK router

- State: open
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_payers_dust_closes_no_channel` in `crates/ldk/tests/node/limits.rs`

**How it showed.** At 20 sat/vB, 110 payments of 350 sat over a channel of 100,000 sat made a step that the cluster refused, and the guard closed the channel.

**Cause.** LDK allows 10,000 times its highest fee estimate in dust, and the cluster a third of a small channel. LDK cannot take the HTLCs back.

**Tried.** Nothing yet. The guard could set each channel's `max_dust_htlc_exposure` to half its fee limit. But it cannot see the node's estimate, so a fixed figure would raise the exposure at low fees, and LDK closes a channel whose peer's `update_fee` passes a lowered one. A node can set `FixedLimitMsat` itself.
