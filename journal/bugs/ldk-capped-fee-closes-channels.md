# With mempools over 25 sat/vB, peers refuse or close the guarded channels that an LDK node funds, and a node that funded one under 0.5.0 can miss an adopted channel's close

- State: fixed
- Harm: money
- Found by: two testers of the LDK connector
- Test: `a_guarded_channel_follows_its_peers_floor` in `crates/ldk/tests/node/spikes.rs`, and `a_payer_who_fills_the_slots_in_a_spike_closes_no_channel` in `crates/ldk/tests/node/fees.rs`

**How it showed.** After 144 blocks at a floor of 30 sat/vB, stock LDK peers closed with `PeerFeerateTooLow`. A Core Lightning peer hung up at each `update_fee`, and took no new channel.

**Cause.** A channel's limits are worked out for 25 sat/vB, and LDK has one rate for all the channels that it funds.

**Fix.** The rate [follows the estimate](../fee-share.md#a-rate-that-follows-a-spike) as far as the tightest fee limit allows with every slot taken. A channel that the node funds has 15 slots each way, which makes room for 100 sat/vB. One from 0.5.0 allows 35. There is no cap while the node funds an adopted channel.

**Cost.** Such a channel carries 15 payments at once each way, where it carried 50.

**What remains.** LDK has [one rate for all channels](ldk-one-rate-for-all-channels.md).
