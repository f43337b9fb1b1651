# On a channel from before 0.5.0, a node that cannot take a forward back, such as LDK, can price a commitment out with its own small forwards, and lose a larger HTLC on it

- State: fixed
- Harm: money
- Found by: the developers
- Test: `our_own_small_forwards_price_no_commitment_out` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** `may_forward` allowed 479 forwards of 354 sat onto a channel that owed us 500,000 sat. At 50 sat/vB its commitment did not confirm.

**Cause.** `may_forward` does not name the onward channel, and no step of such a node is refused for a forward. The LDK guard asks for no single forward, so it gets no check for padding at all. On the incoming side LDK's default of 50 accepted HTLCs bounds that.

**Tried.** [The check of the onward commitment](own-forwards-pad-commitment.md) needs the step. Refusing the step of such a node closes the channel, which any payer could then do. LDK has no setting for the number of HTLCs that it offers.
The guard could raise one channel's `cltv_expiry_delta`, as it does for all when the wallet is short, but only after the burst that pads it. HTLCs that only the peer's commitment trims are not seen either, for any node, and are bounded by its cap on dust.

**What holds.** A channel is [opened with slots](../fee-share.md), which the node keeps to and the cluster checks. A channel that was opened before that [keeps the risk](../../docs/channel-rules.md#channels-without-limits-of-their-own), since BOLT 2 cannot change its slots.

**Mended for LDK.** At each start the guard lowers the peer's `max_accepted_htlcs` to 50 in the manager's bytes (`ldk/src/payments/old_slots.rs`), so LDK offers no more on an old channel than on a new one. `a_start_gives_an_old_channel_its_slots` shows it.
Core Lightning's guarded channels have all had slots.

**Fix, for any other node that asks first,** and an LDK node that keeps its manager under another key. On a channel without slots, a step with a new forward is refused as `Slots` if our small offers then price out an HTLC of 20,000 sat or more in that commitment.
The node closes the channel, at a commitment that is still worth confirming.

Declining in `may_forward` was rejected. It would have to stop small forwards onto every channel, and a peer that withholds its revocation can gather any number of granted ones into one step.

**Cost.** A payer can close such a channel, if the node offers over 50 HTLCs there. It already could [by the fee limit](../../docs/channel-rules.md#channels-without-limits-of-their-own). A node that keeps to 50 is never refused.
