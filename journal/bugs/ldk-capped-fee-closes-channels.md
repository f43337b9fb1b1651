# With mempools over 25 sat/vB, peers refuse or close the guarded channels that an LDK node funds, and a node that funded one under 0.5.0 can miss an adopted channel's close

- State: open
- Harm: money
- Found by: two testers of the LDK connector
- Test: `a_guarded_channel_follows_its_peers_floor` in `crates/ldk/tests/node/spikes.rs`

**How it showed.** After 144 blocks at a floor of 30 sat/vB, stock LDK peers closed with `PeerFeerateTooLow`. A Core Lightning peer hung up at each `update_fee`, and took no new channel.

**Cause.** A channel's limits are worked out for 25 sat/vB, and LDK has one rate for all the channels that it funds.

**Tried.** The cap is [lifted](ldk-cap-strands-adopted-close.md) where no channel with limits needs it. The rest takes channels with fewer slots, and a rate that follows the floor as far as the tightest fee limit allows. That is not built.
