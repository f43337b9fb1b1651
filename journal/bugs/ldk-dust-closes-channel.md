# Any payer's small payments can close a small channel of an LDK router

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_payers_dust_closes_no_channel` in `crates/ldk/tests/node/fees.rs`

**How it showed.** At 20 sat/vB, 110 payments of 350 sat over a channel of 100,000 sat made a step that the cluster refused, and the guard closed the channel.

**Cause.** LDK allows 10,000 times its highest fee estimate in dust, and the cluster a third of a small channel. LDK cannot take the HTLCs back.

**Fix.** While the HTLCs under way could make more dust than half a channel's fee limit, the guard fixes its `max_dust_htlc_exposure` at no more than that (`ldk/src/dust.rs`). Doing so on every channel at all times failed a whole burst of small payments on a large incoming channel. It cannot see the node's fee estimate, and a figure that ignored it would raise the exposure at low fees. So it applies the node's multiplier to the channel's own fee rate. LDK closes a channel whose peer's `update_fee` passes the same limit, so the handler puts the node's setting back for that one message.

**Cost.** While the node's highest estimate is above a channel's fee rate, a channel that is capped carries less dust than LDK would allow. More than 50 small payments of the node's own at once are not counted. The guard lists LDK's channels every 2 s.

**Since.** A new channel's [slots bound its dust](../fee-share.md). Only an older one has a cap, which is fixed, and gives way to the manager's default for a peer's `update_fee`.
