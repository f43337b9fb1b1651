# If the peer is the first to use a channel that Core Lightning funded in a fee spike, its HTLCs close it

- State: open
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_peer_can_fill_its_slots_at_the_opening_rate` in `crates/cln/tests/scripted/terms.rs`

**How it showed.** At 151 sat/vB, an honest peer's 30 HTLCs took the first commitment over the fee limit.

**Cause.** The channel's limits assume the cap of 25 sat/vB, which applies only from our own first update.

**Not tried.** The same as for [the cap under the floor](cln-capped-fee-under-the-floor.md).
