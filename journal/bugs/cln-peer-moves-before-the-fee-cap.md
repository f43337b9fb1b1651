# If the peer is the first to use a channel that Core Lightning funded in a fee spike, its HTLCs close it

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_peer_can_fill_its_slots_at_the_opening_rate` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** At 151 sat/vB, an honest peer's 30 HTLCs took the first commitment over the fee limit.

**Cause.** The channel's limits assume the cap of 25 sat/vB, which applies only from our own first update.

**Fix.** A channel is funded only at a rate that has room for the peer's slots and five of ours. `fundchannel` says why not, and the signer checks it again.

**Cost.** No channel is funded over 68 sat/vB with 30 slots, or over 130 with ten.

**The test changed.** It asked for 30 HTLCs to be accepted at 151 sat/vB, which is nearly twice the fee limit. It now requires that opening to be declined, as the tester's scene allowed, and fills every slot of those that are not.
