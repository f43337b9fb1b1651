# If the peer is the first to use a channel that Core Lightning funded in a fee spike, its HTLCs close it

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_peer_can_fill_its_slots_at_the_opening_rate` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** At 151 sat/vB, an honest peer's 30 HTLCs took the first commitment over the fee limit.

**Cause.** The channel's limits assume the cap of 25 sat/vB, which applies only from our own first update.

**Fix.** A channel is funded only at a rate that has room for the peer's slots and five of ours. `fundchannel` says why not, and the signer checks it again.

**Cost.** No channel is funded over 68 sat/vB with 30 slots, or over 84 with ten.

**The test changed.** It asked for 30 HTLCs to be accepted at 151 sat/vB, which is nearly twice the fee limit. It now opens at the highest rate that each of four settings allows, one of them at 151 sat/vB, and fills every slot. Another test requires the next higher rate to be declined.
`test_a_peer_fills_its_slots_on_a_channel_funded_at_150_sat_vb` plays the tester's scene on a real node, with settings that have room for it.
