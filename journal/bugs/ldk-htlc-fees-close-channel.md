# The commitment fee of many small HTLCs can pass the cluster's fee limit, which closes an LDK channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `the_fee_of_a_payers_small_htlcs_closes_no_channel` in `crates/ldk/tests/node/fees.rs`

**How it showed.** The node had funded 1,000,000 sat at 20 sat/vB. A payer sent 300 payments of 400 sat through it to a peer that accepts 483. The cluster refused the step, and the guard closed the channel.
A peer that funded 100,000 sat at 50 sat/vB and once had 14 HTLCs pending was refused too, when it later spent its balance. So were 200 dust payments of the node's own on 200,000 sat at 40 sat/vB.

**Cause.** The guard [caps only dust](ldk-dust-closes-channel.md), and only by the incoming HTLCs. LDK counts an output's fee against that cap only where the rate is over its own highest estimate. It knows nothing of the fee that the cluster remembers for a peer's dearest commitment.

**Tried.** By reading only. LDK 0.2.9 has no setting for the number of HTLCs that it offers, and the peer's reserve is fixed at the opening. Declining forwards over that one channel, as for the fee wallet, could stop the first case. Only LDK knows where an HTLC goes next, so any 300 incoming ones would shut every small channel. That has not been built, and would not help the other two.

**Fix.** A channel is [opened with slots](../fee-share.md) that its fee limit covers. The guard lowers `max_accepted_htlcs` in the peer's message before LDK reads it. The second case stays [a limit](peers-dear-fee-bounds-its-payments.md). A channel that was opened before that [keeps the risk](../../docs/channel-rules.md#channels-without-limits-of-their-own), since BOLT 2 cannot change its slots.
